package io.tenure.host.state;

import java.util.ArrayList;
import java.util.List;

/**
 * A queue that can be left from any place. Its members carry its links, so asking whether one is in
 * it touches nothing else, where a {@code LinkedHashSet} would wait for memory several times.
 */
public final class IntrusiveList<M extends IntrusiveList.Member<M>> {
  /** It is in at most one line. */
  public abstract static class Member<M extends Member<M>> {
    private IntrusiveList<M> line;
    private M ahead;
    private M behind;

    public final void leaveLine() {
      if (line != null) {
        line.link(ahead, behind);
        line.size--;
        line = null;
        ahead = null;
        behind = null;
      }
    }
  }

  private M first;
  private M last;
  private int size;

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public M first() {
    return first;
  }

  public M removeFirst() {
    M removed = first;
    removed.leaveLine();
    return removed;
  }

  /** One that is in this line already keeps its place. Any other comes last. */
  public void take(M member) {
    Member<M> links = member;
    if (links.line != this) {
      member.leaveLine();
      links.line = this;
      link(last, member);
      last = member;
      size++;
    }
  }

  public void remove(M member) {
    if (((Member<M>) member).line == this) {
      member.leaveLine();
    }
  }

  public List<M> toList() {
    List<M> all = new ArrayList<>(size);
    for (M member = first; member != null; member = ((Member<M>) member).behind) {
      all.add(member);
    }
    return all;
  }

  /** Null stands for the line's own ends. */
  private void link(M ahead, M behind) {
    if (ahead == null) {
      first = behind;
    } else {
      ((Member<M>) ahead).behind = behind;
    }
    if (behind == null) {
      last = ahead;
    } else {
      ((Member<M>) behind).ahead = ahead;
    }
  }
}
