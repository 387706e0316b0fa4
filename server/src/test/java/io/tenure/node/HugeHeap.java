package io.tenure.node;

import java.io.IOException;
import java.util.Optional;

/** Gives a measurement the huge pages that a node would have. */
public final class HugeHeap {
  private HugeHeap() {}

  /** Covers the present heap, so start the JVM with all of it. */
  public static void request() throws IOException {
    Optional<HeapFile> heap = HeapFile.find();
    if (heap.isPresent()) {
      heap.get().pagesInUse().stream().forEach(heap.get()::makeHuge);
    }
  }
}
