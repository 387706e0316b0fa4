package io.tenure.edge.routing;

import java.util.ArrayList;
import java.util.List;

/**
 * Items in the order in which they were added, of which any can be removed by its {@link Link}.
 * Unlike a {@code LinkedHashSet} it hashes nothing and has no table, whose slots would be a miss of
 * the processor's cache for each call.
 */
public final class Chain<T> {
  /** An item's place in its chain. */
  public static final class Link<T> {
    private final T item;
    private Link<T> previous;
    private Link<T> next;
    private boolean isRemoved;

    private Link(T item) {
      this.item = item;
    }
  }

  private Link<T> first;
  private Link<T> last;
  private int size;

  public Link<T> add(T item) {
    var link = new Link<>(item);
    link.previous = last;
    if (last == null) {
      first = link;
    } else {
      last.next = link;
    }
    last = link;
    size++;
    return link;
  }

  /** Returns false, and does nothing, if the link is null or has been removed before. */
  public boolean remove(Link<T> link) {
    if (link == null || link.isRemoved) {
      return false;
    }
    if (link.previous == null) {
      first = link.next;
    } else {
      link.previous.next = link.next;
    }
    if (link.next == null) {
      last = link.previous;
    } else {
      link.next.previous = link.previous;
    }
    link.previous = null;
    link.next = null;
    link.isRemoved = true;
    size--;
    return true;
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** The chain must not be empty. */
  public T getFirst() {
    return first.item;
  }

  /** A copy, so the chain may change while it is gone through. */
  public List<T> toList() {
    List<T> items = new ArrayList<>(size);
    for (Link<T> link = first; link != null; link = link.next) {
      items.add(link.item);
    }
    return items;
  }
}
