package io.tenure.yjs;

import java.util.function.Consumer;

/**
 * Structs of one client that follow each other in an update, with no gap between their clocks.
 *
 * <p>A parsed struct can take a hundred times its encoded size. So only the first is kept parsed,
 * and the others are read from the update again when they are wanted. The first may be a slice of a
 * struct, but the others are whole, so a long struct with many slices is never read for each.
 */
final class StructRun {
  private final Struct first;
  private final UpdateReader.Bookmark afterFirst;
  private int endPosition;
  private long end;

  /** The struct is the one that the reader has just read, or a slice of it. */
  StructRun(Struct first, UpdateReader reader) {
    this.first = first;
    this.afterFirst = reader.bookmark();
    this.endPosition = reader.position();
    this.end = first.end();
  }

  /** Takes the struct that the reader has just read, unless it is not the next of this run. */
  boolean tryToExtend(Struct next, UpdateReader reader) {
    if (next.start() != end || !reader.hasJustReadFrom(afterFirst.update(), endPosition)) {
      return false;
    }
    endPosition = reader.position();
    end = next.end();
    return true;
  }

  long start() {
    return first.start();
  }

  long end() {
    return end;
  }

  void forEach(Consumer<Struct> structs) {
    structs.accept(first);
    if (end > first.end()) {
      UpdateReader.readAgain(afterFirst, first, end, structs);
    }
  }
}
