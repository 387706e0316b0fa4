package io.tenure.runtime.values;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The part of an array in which a {@link ByteString} keeps its bytes, so that a decoder can read
 * them without a copy. Nobody may write to the array.
 */
public final class ByteSpan extends ByteOutput {
  private final int length;
  private byte[] array;
  private int start;
  private boolean isCopy;

  /** Copies the bytes only if they do not lie in a single array. */
  public ByteSpan(ByteString bytes) {
    length = bytes.size();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, this);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    if (array == null) {
      array = bytes.toByteArray();
      isCopy = true;
    }
  }

  /** An array of just these bytes, which is a copy only if it has to be. Nobody may write to it. */
  public static byte[] arrayOf(ByteString bytes) {
    var span = new ByteSpan(bytes);
    return span.length == span.array.length
        ? span.array
        : Arrays.copyOfRange(span.array, span.start, span.end());
  }

  /** The same bytes in one array that has little else. They are copied only if they have to be. */
  public static ByteString withoutWaste(ByteString bytes) {
    var span = new ByteSpan(bytes);
    if (span.isCopy) {
      return UnsafeByteOperations.unsafeWrap(span.array);
    }
    return span.array.length - span.length > span.length / 64
        ? ByteString.copyFrom(span.array, span.start, span.length)
        : bytes;
  }

  public byte[] array() {
    return array;
  }

  public int start() {
    return start;
  }

  public int end() {
    return start + length;
  }

  @Override
  public void writeLazy(byte[] piece, int offset, int pieceLength) {
    if (pieceLength == length) {
      array = piece;
      start = offset;
    }
  }

  @Override
  public void writeLazy(ByteBuffer piece) {}

  @Override
  public void write(byte piece) {}

  @Override
  public void write(byte[] piece, int offset, int pieceLength) {}

  @Override
  public void write(ByteBuffer piece) {}
}
