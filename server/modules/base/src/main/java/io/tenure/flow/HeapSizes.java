package io.tenure.flow;

/** What an array really takes of the heap. ZGC gives each large one whole pages of its own. */
public final class HeapSizes {
  private static final int PAGE_BYTES = 2 << 20;
  private static final int LARGEST_SHARED_PAGE_BYTES = 32 << 20;

  public static final HeapSizes HERE = new HeapSizes(Runtime.getRuntime().maxMemory());

  /** With a heap of 256 MiB this is 1 MiB, and from 1 GiB on it is 4 MiB. */
  private final long mostSharingBytes;

  HeapSizes(long heapBytes) {
    int sharedPageBytes = Math.clamp(heapBytes / 32, PAGE_BYTES, LARGEST_SHARED_PAGE_BYTES);
    mostSharingBytes = Integer.highestOneBit(sharedPageBytes) / 8;
  }

  public int ofArray(int bytes) {
    return bytes < mostSharingBytes ? bytes : (bytes / PAGE_BYTES + 1) * PAGE_BYTES;
  }
}
