package io.tenure.yjs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * What is known of one client's structs. They never overlap, but there may be gaps between them.
 */
final class ClientStructs {
  private static final Comparator<StructRun> BY_CLOCK = Comparator.comparingLong(StructRun::start);

  final ClockRanges deleted = new ClockRanges();
  final ClockRanges known = new ClockRanges();

  /** They are sorted only when they are read. */
  private final List<StructRun> runs = new ArrayList<>(0);

  /**
   * Takes the new parts of the struct that the reader has just read, and returns whether there were
   * any. Nothing is overwritten.
   */
  boolean add(Struct struct, UpdateReader reader) {
    return known.add(
        struct.start(),
        struct.end(),
        (from, to) -> {
          boolean isWhole = from == struct.start() && to == struct.end();
          if (!isWhole || runs.isEmpty() || !runs.getLast().tryToExtend(struct, reader)) {
            runs.add(new StructRun(struct.slice(from, to), reader));
          }
        });
  }

  /** The first clock that is missing. */
  long nextClock() {
    return known.contains(0) ? known.nextChangeAfter(0) : 0;
  }

  /** Passes on everything from this clock on, in order. */
  void forEachFrom(long clock, Consumer<Struct> structs) {
    Consumer<Struct> fromClock =
        struct -> {
          if (struct.end() > clock) {
            structs.accept(struct.slice(Math.max(struct.start(), clock), struct.end()));
          }
        };
    runs.sort(BY_CLOCK);
    for (StructRun run : runs) {
      if (run.end() > clock) {
        run.forEach(fromClock);
      }
    }
  }

  /** Leaves out the content that was deleted, and joins what was typed or deleted in one run. */
  void forEachCompacted(Consumer<Struct> structs) {
    var joiner = new StructJoiner(structs);
    forEachFrom(
        0,
        struct -> {
          for (long from = struct.start(); from < struct.end(); ) {
            long to = Math.min(struct.end(), deleted.nextChangeAfter(from));
            Struct part = struct.slice(from, to);
            joiner.add(deleted.contains(from) ? part.emptied() : part);
            from = to;
          }
        });
    joiner.flush();
  }
}
