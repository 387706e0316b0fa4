package io.tenure.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The file in shared memory that holds ZGC's heap on Linux, seen as a row of 2 MiB pages.
 *
 * <p>ZGC gets huge pages only if the kernel's {@code shmem_enabled} is set, which by default it is
 * not. But since Linux 6.1 any process may ask for a part of such a file to be made one huge page.
 * This class does so through a read-only mapping of its own, so it cannot change what the heap
 * holds. One thread at a time may use it.
 */
final class HeapFile {
  static final long PAGE_BYTES = 2 << 20;

  private static final String NAME = "/memfd:java_heap (deleted)";
  private static final int PROT_NONE = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED_FIXED = 0x11;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final long MAP_FAILED = -1;
  private static final int MADV_POPULATE_READ = 22;
  private static final int MADV_COLLAPSE = 25;

  private final MethodHandle mmap =
      link("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private final MethodHandle madvise = link("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private final int descriptor;

  /** Where one page at a time is mapped. A huge page must begin at a multiple of its size. */
  private long window;

  private HeapFile(int descriptor) {
    this.descriptor = descriptor;
    long reserved = map(0, 2 * PAGE_BYTES, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0);
    this.window = reserved == MAP_FAILED ? MAP_FAILED : (reserved + PAGE_BYTES - 1) & -PAGE_BYTES;
  }

  /** Empty with another collector or operating system. */
  static Optional<HeapFile> find() {
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      return open.filter(HeapFile::isHeap)
          .findFirst()
          .map(link -> new HeapFile(Integer.parseInt(link.getFileName().toString())));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** The pages that the collector has taken. It takes the lowest free ones next. */
  BitSet pagesInUse() throws IOException {
    return pagesIn(Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1));
  }

  /** Each line begins with a range of addresses, the permissions, and an offset in the file. */
  static BitSet pagesIn(List<String> mappings) {
    var pages = new BitSet();
    for (String mapping : mappings) {
      if (mapping.endsWith(NAME) && mapping.contains(" rw-s ")) {
        String[] words = mapping.replace(" rw-s ", " ").split("[- ]", 4);
        long bytes = Long.parseLong(words[1], 16) - Long.parseLong(words[0], 16);
        long offset = Long.parseLong(words[2], 16);
        pages.set((int) (offset / PAGE_BYTES), (int) ((offset + bytes) / PAGE_BYTES));
      }
    }
    return pages;
  }

  /** Gives the page memory, in one piece. Returns false if the kernel would not. */
  boolean makeHuge(int page) {
    // The kernel collapses only a range of which some part exists.
    return show(page) && advise(1, MADV_POPULATE_READ) && advise(PAGE_BYTES, MADV_COLLAPSE);
  }

  /** Gives the page memory, in pieces of any size. Returns false if the kernel would not. */
  boolean populate(int page) {
    return show(page) && advise(PAGE_BYTES, MADV_POPULATE_READ);
  }

  /** After a failure the window's addresses may no longer be ours, so it is never used again. */
  private boolean show(int page) {
    if (window != MAP_FAILED) {
      window = map(window, PAGE_BYTES, PROT_READ, MAP_SHARED_FIXED, descriptor, page * PAGE_BYTES);
    }
    return window != MAP_FAILED;
  }

  private long map(long address, long bytes, int protection, int flags, int file, long offset) {
    try {
      return (long) mmap.invokeExact(address, bytes, protection, flags, file, offset);
    } catch (Throwable e) {
      throw new LinkageError("mmap", e);
    }
  }

  private boolean advise(long bytes, int advice) {
    try {
      return (int) madvise.invokeExact(window, bytes, advice) == 0;
    } catch (Throwable e) {
      throw new LinkageError("madvise", e);
    }
  }

  private static boolean isHeap(Path link) {
    try {
      return Files.readSymbolicLink(link).toString().equals(NAME);
    } catch (IOException _) {
      return false; // The descriptor has been closed since it was listed.
    }
  }

  private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }
}
