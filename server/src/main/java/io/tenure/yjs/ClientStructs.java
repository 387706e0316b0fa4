package io.tenure.yjs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What is known of one client's structs. They never overlap, but there may be gaps between them.
 */
final class ClientStructs {
  final ClockRanges deleted = new ClockRanges();
  final ClockRanges known = new ClockRanges();

  private NavigableMap<Long, Struct> byStart = new TreeMap<>();

  /** Takes the parts that are new, and returns whether there were any. Nothing is overwritten. */
  boolean add(Struct struct) {
    return known.add(
        struct.start(), struct.end(), (from, to) -> byStart.put(from, struct.slice(from, to)));
  }

  /** The first clock that is missing. */
  long nextClock() {
    return known.contains(0) ? known.nextChangeAfter(0) : 0;
  }

  /** The structs that end after this clock. The first may start before it. */
  Collection<Struct> endingAfter(long clock) {
    return byStart.tailMap(known.contains(clock) ? byStart.floorKey(clock) : clock, true).values();
  }

  /** Drops the content that was deleted, and joins what was typed or deleted in one run. */
  void compact() {
    Collection<Struct> structs = byStart.values();
    byStart = new TreeMap<>();
    var run = new ArrayList<Struct>();
    for (Struct struct : structs) {
      for (long from = struct.start(); from < struct.end(); ) {
        long to = Math.min(struct.end(), deleted.nextChangeAfter(from));
        Struct part = struct.slice(from, to);
        part = deleted.contains(from) ? part.emptied() : part;
        if (!run.isEmpty() && !(canJoin(part.content()) && part.continues(run.getLast()))) {
          putJoined(run);
          run.clear();
        }
        run.add(part);
        from = to;
      }
    }
    if (!run.isEmpty()) {
      putJoined(run);
    }
  }

  /** Values stay apart: the format does not always tell an array's elements from a map's. */
  private static boolean canJoin(Content content) {
    return content instanceof Content.Text || content instanceof Content.Absent;
  }

  private void putJoined(List<Struct> run) {
    Struct first = run.getFirst();
    Content joined = first.content();
    if (joined instanceof Content.Absent) {
      joined = new Content.Absent(joined.kind(), run.getLast().end() - first.start());
    } else if (joined instanceof Content.Text) {
      var text = new StringBuilder();
      run.forEach(part -> text.append(((Content.Text) part.content()).text()));
      joined = new Content.Text(text.toString());
    }
    byStart.put(first.start(), first.with(joined));
  }
}
