package io.tenure.node;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Has the kernel find memory for the heap before the heap grows into it.
 *
 * <p>On Linux, ZGC's heap is a file in memory, which it fills from the start. A thread that needs a
 * page beyond the filled part extends the file itself, under one lock for the whole file. On a
 * virtual machine that is so slow that all of a node's loops end up queueing for the lock. Reading
 * the file through a mapping fills it too, without that lock, and cannot change what it holds.
 */
final class HeapPrefaulter {
  private static final String FILE_NAME = "/memfd:java_heap";
  private static final long STEP_BYTES = 16 << 20;

  private final FileChannel file;
  private long readyBytes;
  private long lastHeapBytes;

  HeapPrefaulter(FileChannel file) {
    this.file = file;
  }

  /** Empty with another system or collector. Also with NUMA, where ZGC fills several parts. */
  static Optional<HeapPrefaulter> open() {
    if (Files.exists(Path.of("/sys/devices/system/node/node1"))) {
      return Optional.empty();
    }
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      Optional<Path> found = descriptors.filter(HeapPrefaulter::isTheHeap).findFirst();
      return found.isEmpty()
          ? Optional.empty()
          : Optional.of(new HeapPrefaulter(FileChannel.open(found.get())));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /**
   * Works towards the goal until the deadline, and returns how large the heap may then grow without
   * waiting for the kernel. If that cannot be arranged, it returns the goal.
   */
  long prepare(long goalBytes, long heapBytes, long deadlineNanos) {
    if (heapBytes < lastHeapBytes) {
      readyBytes = 0; // The collector has given pages back, and they may have been anywhere.
    }
    lastHeapBytes = heapBytes;
    if (goalBytes <= heapBytes) {
      return goalBytes;
    }
    try {
      while (readyBytes < goalBytes && System.nanoTime() - deadlineNanos < 0) {
        long bytes = Math.min(STEP_BYTES, goalBytes - readyBytes);
        try (Arena arena = Arena.ofConfined()) {
          file.map(FileChannel.MapMode.READ_ONLY, readyBytes, bytes, arena).load();
        }
        readyBytes += bytes;
      }
    } catch (IOException | InternalError _) {
      // The second is how the JVM reports a page that the kernel could not provide.
      return goalBytes;
    }
    return Math.clamp(readyBytes, heapBytes, goalBytes);
  }

  private static boolean isTheHeap(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith(FILE_NAME);
    } catch (IOException _) {
      return false; // It has been closed meanwhile.
    }
  }
}
