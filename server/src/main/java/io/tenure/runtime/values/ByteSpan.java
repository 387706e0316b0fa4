package io.tenure.runtime.values;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * The part of an array in which a {@link ByteString} keeps its bytes, so that a decoder can read
 * them without a copy. Nobody may write to the array.
 */
public final class ByteSpan extends ByteOutput {
  private final int length;
  private byte[] array;
  private int start;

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
    }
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
