package io.tenure.runtime.sql;

import io.tenure.runtime.HostFault;
import io.tenure.runtime.Violation;
import io.tenure.runtime.sql.Native.Function;

/**
 * Counts and limits the native memory of one connection. SQLite's own limit is shared by the whole
 * process, so under it one object's statement would make those of others fail.
 */
final class Allocator {
  static final int MOST_BYTES = 64 << 20;

  /**
   * SQLite walks some trees by recursion and sets no bound on their depth, such as that of an FTS5
   * query before 3.43. With no more blocks than this, none is deep enough to overflow the stack.
   */
  static final int MOST_BLOCKS = 1 << 16;

  private static final int BLOCKS_PER_STACK_CHECK = 16;

  /** A recursion that only doubles an array allocates too seldom to be checked by count. */
  private static final int LARGE_BLOCK_BYTES = 8 << 10;

  private static final Function REALLOC = Native.ofCLibrary("realloc").orElseThrow();
  private static final Function FREE = Native.ofCLibrary("free").orElseThrow();
  private static final Function SIZE =
      Native.ofCLibrary("malloc_usable_size")
          .or(() -> Native.ofCLibrary("malloc_size"))
          .orElseThrow();

  private long bytes;
  private int blocks;
  private int requests;

  /** A {@code sqlite3_mem_methods}. */
  static long methods() {
    long nothingToDo = Native.pointerTo((_, _, _, _, _, _) -> Sqlite.OK);
    long noRounding = Native.ofCLibrary("abs").orElseThrow().code().address();
    return Native.struct(
        Native.pointerTo((size, _, _, _, _, _) -> resize(0, (int) size)),
        Native.pointerTo((block, _, _, _, _, _) -> free(block)),
        Native.pointerTo((block, size, _, _, _, _) -> resize(block, (int) size)),
        SIZE.code().address(),
        noRounding,
        nothingToDo,
        nothingToDo,
        0);
  }

  long bytes() {
    return bytes;
  }

  int blocks() {
    return blocks;
  }

  private static long resize(long block, int size) {
    Visit visit = null;
    try {
      visit = Visit.current();
      return visit == null
          ? REALLOC.call(block, size)
          : visit.connection().memory.resize(visit, block, size);
    } catch (Throwable thrown) {
      if (visit != null) {
        visit.fail(thrown);
      }
      return 0;
    }
  }

  private long resize(Visit visit, long block, int size) {
    long oldBytes = block == 0 ? 0 : SIZE.call(block);
    if (bytes - oldBytes + size > MOST_BYTES || blocks >= MOST_BLOCKS) {
      throw new Violation(
          "the turn's SQL needs more memory than it may have (%d MiB, in %d blocks)"
              .formatted(MOST_BYTES >> 20, MOST_BLOCKS));
    }
    if (++requests % BLOCKS_PER_STACK_CHECK == 0 || size >= LARGE_BLOCK_BYTES) {
      visit.requireShallowStack();
    }
    long resized = REALLOC.call(block, size);
    if (resized == 0) {
      throw new HostFault("the machine has no memory left for SQL", null);
    }
    bytes += SIZE.call(resized) - oldBytes;
    blocks += block == 0 ? 1 : 0;
    return resized;
  }

  private static long free(long block) {
    try {
      Visit visit = Visit.current();
      if (visit != null) {
        Allocator memory = visit.connection().memory;
        memory.bytes -= SIZE.call(block);
        memory.blocks--;
      }
      FREE.call(block);
    } catch (Throwable _) {
      // Only a full heap gets here. To lose the block is better than to end the process.
    }
    return 0;
  }
}
