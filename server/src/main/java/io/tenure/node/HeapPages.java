package io.tenure.node;

import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Gets the heap its memory ahead of need, in huge pages, on a thread that no call waits for.
 *
 * <p>Otherwise the thread that happens to extend the heap waits while the kernel finds and clears
 * memory, and the others queue behind it. Huge pages also halve the cost of a cache miss on a
 * virtual machine. See journal/huge-pages.md.
 */
final class HeapPages {
  /**
   * The kernel declines a page that is busy just then, or for which it has no memory in one piece.
   */
  private static final int MOST_ATTEMPTS = 3;

  private final HeapFile file;
  private final int mostPages = (int) (Runtime.getRuntime().maxMemory() / HeapFile.PAGE_BYTES);
  private final BitSet prepared = new BitSet();
  private final Thread thread =
      Thread.ofPlatform().name("heap-pages").daemon().unstarted(this::keepPreparing);
  private BitSet inUse = new BitSet();
  private long heapBytesAtLastLook;
  private volatile long wantedBytes;

  HeapPages(HeapFile file) {
    this.file = file;
  }

  /** Returns false if the kernel is too old for this. */
  boolean start() {
    boolean isPossible = file.populate(0);
    if (isPossible) {
      thread.start();
    }
    return isPossible;
  }

  /** Says that the heap may soon be this large. Any thread may call it, without blocking. */
  void expect(long heapBytes) {
    wantedBytes = heapBytes;
    LockSupport.unpark(thread);
  }

  private void keepPreparing() {
    while (true) {
      LockSupport.park();
      try {
        prepareFor(wantedBytes);
      } catch (IOException e) {
        LoggerFactory.getLogger(HeapPages.class).debug("cannot see the heap's pages", e);
      }
    }
  }

  void prepareFor(long heapBytes) throws IOException {
    lookIfResized();
    long missing = heapBytes / HeapFile.PAGE_BYTES - inUse.cardinality();
    for (int page = inUse.nextClearBit(0);
        page < mostPages && missing-- > 0;
        page = inUse.nextClearBit(page + 1)) {
      prepare(page);
    }
    inUse.stream().forEach(this::prepare);
  }

  private void lookIfResized() throws IOException {
    long heapBytes = Runtime.getRuntime().totalMemory();
    if (heapBytes != heapBytesAtLastLook) {
      BitSet givenBack = inUse;
      inUse = file.pagesInUse();
      givenBack.andNot(inUse);
      prepared.andNot(givenBack);
      heapBytesAtLastLook = heapBytes;
    }
  }

  private void prepare(int page) {
    if (prepared.get(page)) {
      return;
    }
    prepared.set(page);
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      if (file.makeHuge(page)) {
        return;
      }
    }
    file.populate(page);
  }
}
