package io.tenure.kv;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Collections;

/**
 * Writes one of RocksDB's table files, from rows that come in the order of their keys. One thread
 * makes, uses and closes it, and it fails with {@link DiskException}.
 *
 * <p>This calls the C interface of the library that {@link Rocks} has loaded. The Java interface
 * cannot put a deleted range into a file, and its calls cost several times as much. Pointers and
 * sizes are passed as 64-bit numbers.
 */
final class TableFileWriter implements AutoCloseable {
  private static final MethodHandle NEW_OPTIONS = function("options_create", 0);
  private static final MethodHandle PARSE_OPTIONS = procedure("get_options_from_string", 4);
  private static final MethodHandle FREE_OPTIONS = procedure("options_destroy", 1);
  private static final MethodHandle NEW_ENVIRONMENT = function("envoptions_create", 0);
  private static final MethodHandle FREE_ENVIRONMENT = procedure("envoptions_destroy", 1);
  private static final MethodHandle NEW_WRITER = function("sstfilewriter_create", 2);
  private static final MethodHandle OPEN = procedure("sstfilewriter_open", 3);
  private static final MethodHandle PUT = procedure("sstfilewriter_put", 6);
  private static final MethodHandle DELETE = procedure("sstfilewriter_delete", 4);
  private static final MethodHandle DELETE_RANGE = procedure("sstfilewriter_delete_range", 6);
  private static final MethodHandle FINISH = procedure("sstfilewriter_finish", 2);
  private static final MethodHandle FREE_WRITER = procedure("sstfilewriter_destroy", 1);
  private static final MethodHandle FREE = procedure("free", 1);

  private final Arena arena = Arena.ofConfined();

  /** Where a function that fails leaves a pointer to its message. */
  private final MemorySegment error = arena.allocate(ADDRESS);

  private final long options = (long) call(NEW_OPTIONS);
  private final long environment = (long) call(NEW_ENVIRONMENT);

  /** 0 until the file is opened. */
  private long writer;

  /** A row is copied here, since a call that may wait for the disk cannot be given the heap. */
  private MemorySegment passage = arena.allocate(16 << 10);

  /** {@code settings} are in the text form of RocksDB's options. */
  void open(Path file, String settings) {
    call(PARSE_OPTIONS, options, arena.allocateFrom(settings).address(), options, error.address());
    throwIfFailed();
    writer = (long) call(NEW_WRITER, environment, options);
    call(OPEN, writer, arena.allocateFrom(file.toString()).address(), error.address());
    throwIfFailed();
  }

  /** The value follows the key. */
  void put(byte[] bytes, int keyStart, int keyEnd, int valueEnd) {
    long key = pass(bytes, keyStart, valueEnd);
    long keyBytes = (long) keyEnd - keyStart;
    long valueBytes = (long) valueEnd - keyEnd;
    try {
      PUT.invokeExact(writer, key, keyBytes, key + keyBytes, valueBytes, error.address());
    } catch (Throwable e) {
      throw unchecked(e);
    }
    throwIfFailed();
  }

  void delete(byte[] key) {
    try {
      DELETE.invokeExact(writer, pass(key, 0, key.length), (long) key.length, error.address());
    } catch (Throwable e) {
      throw unchecked(e);
    }
    throwIfFailed();
  }

  void deleteRange(byte[] from, byte[] to) {
    long start = pass(Cursor.join(from, to), 0, from.length + to.length);
    long fromBytes = from.length;
    call(
        DELETE_RANGE,
        writer,
        start,
        fromBytes,
        start + fromBytes,
        (long) to.length,
        error.address());
    throwIfFailed();
  }

  /** Ends the file, and syncs it. */
  void finish() {
    call(FINISH, writer, error.address());
    throwIfFailed();
  }

  @Override
  public void close() {
    if (writer != 0) {
      call(FREE_WRITER, writer);
    }
    call(FREE_ENVIRONMENT, environment);
    call(FREE_OPTIONS, options);
    arena.close();
  }

  /** Returns the address of a copy, which lasts until the next call. */
  private long pass(byte[] bytes, int start, int end) {
    if (passage.byteSize() < end - start) {
      passage = arena.allocate(Math.max(2 * passage.byteSize(), end - start));
    }
    MemorySegment.copy(bytes, start, passage, JAVA_BYTE, 0, end - start);
    return passage.address();
  }

  @SuppressWarnings("restricted")
  private void throwIfFailed() {
    if (error.get(JAVA_LONG, 0) != 0) {
      MemorySegment text = error.get(ADDRESS, 0).reinterpret(Long.MAX_VALUE);
      String message = text.getString(0);
      call(FREE, text.address());
      error.fill((byte) 0);
      throw DiskException.of(new IOException(message));
    }
  }

  private static Object call(MethodHandle function, Long... arguments) {
    try {
      return function.invokeWithArguments((Object[]) arguments);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  private static Error unchecked(Throwable thrown) {
    return thrown instanceof Error error ? error : new LinkageError("a call of RocksDB", thrown);
  }

  private static MethodHandle function(String name, int arguments) {
    return link(name, taking(arguments).changeReturnLayout(JAVA_LONG));
  }

  private static MethodHandle procedure(String name, int arguments) {
    return link(name, taking(arguments));
  }

  private static FunctionDescriptor taking(int arguments) {
    return FunctionDescriptor.ofVoid(
        Collections.nCopies(arguments, JAVA_LONG).toArray(MemoryLayout[]::new));
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, FunctionDescriptor type) {
    return Linker.nativeLinker()
        .downcallHandle(SymbolLookup.loaderLookup().findOrThrow("rocksdb_" + name), type);
  }
}
