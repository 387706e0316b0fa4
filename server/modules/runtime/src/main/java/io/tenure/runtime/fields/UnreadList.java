package io.tenure.runtime.fields;

import io.tenure.api.spi.Unread;
import io.tenure.runtime.values.RowWriter;
import java.io.Serializable;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Spliterator;
import java.util.function.Predicate;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;

/**
 * Entries of a log. Asking for one decodes only that one. Any other use decodes them all into an
 * ArrayList, which then does all the work, and makes all the views.
 */
final class UnreadList<E> extends AbstractList<E> implements Unread, RandomAccess, Serializable {
  private static final long serialVersionUID = 1;

  /** Null once all are decoded. */
  private transient volatile UnreadRows<E> unread;

  private transient List<E> entries;

  UnreadList(UnreadRows<E> unread) {
    this.unread = unread;
  }

  @Override
  public List<E> decoded() {
    UnreadRows<E> rest = unread;
    if (rest != null) {
      synchronized (rest) {
        if (unread != null) {
          List<E> all = new ArrayList<>(rest.rows.size());
          for (int row = 0; row < rest.rows.size(); row++) {
            all.add(rest.get(row));
          }
          entries = all;
          unread = null;
        }
      }
    }
    return entries;
  }

  @Override
  public boolean isDecoded() {
    return unread == null;
  }

  @Override
  public boolean tryToWrite(JsonGenerator out, SerializationContext context) {
    UnreadRows<E> rest = unread;
    if (rest == null) {
      return false;
    }
    var writer = new RowWriter(out, context);
    out.writeStartArray();
    for (int row = 0; row < rest.rows.size(); row++) {
      rest.write(row, writer);
    }
    out.writeEndArray();
    return true;
  }

  @Override
  public int size() {
    UnreadRows<E> rest = unread;
    return rest != null ? rest.rows.size() : entries.size();
  }

  @Override
  public E get(int index) {
    UnreadRows<E> rest = unread;
    return rest != null
        ? rest.get(Objects.checkIndex(index, rest.rows.size()))
        : entries.get(index);
  }

  @Override
  public E set(int index, E entry) {
    return decoded().set(index, entry);
  }

  @Override
  public void add(int index, E entry) {
    decoded().add(index, entry);
  }

  @Override
  public boolean addAll(Collection<? extends E> more) {
    return decoded().addAll(more);
  }

  @Override
  public boolean addAll(int index, Collection<? extends E> more) {
    return decoded().addAll(index, more);
  }

  @Override
  public E remove(int index) {
    return decoded().remove(index);
  }

  @Override
  public boolean removeAll(Collection<?> unwanted) {
    return decoded().removeAll(unwanted);
  }

  @Override
  public boolean retainAll(Collection<?> wanted) {
    return decoded().retainAll(wanted);
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return decoded().removeIf(filter);
  }

  @Override
  public void clear() {
    decoded().clear();
  }

  @Override
  public void sort(Comparator<? super E> order) {
    decoded().sort(order);
  }

  @Override
  public Iterator<E> iterator() {
    return decoded().iterator();
  }

  @Override
  public ListIterator<E> listIterator(int index) {
    return decoded().listIterator(index);
  }

  @Override
  public Spliterator<E> spliterator() {
    return decoded().spliterator();
  }

  @Override
  public List<E> subList(int from, int to) {
    return decoded().subList(from, to);
  }

  @Override
  public List<E> reversed() {
    return decoded().reversed();
  }

  private Object writeReplace() {
    return decoded();
  }
}
