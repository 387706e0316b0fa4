package io.tenure.wire;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * The array behind a {@link ByteString}, or a copy if it has no single one. Nobody may write it.
 */
public final class SharedBytes extends ByteOutput {
  public byte[] bytes;
  public int start;
  private final int length;

  public SharedBytes(ByteString source) {
    length = source.size();
    try {
      UnsafeByteOperations.unsafeWriteTo(source, this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (bytes == null) {
      bytes = source.toByteArray();
    }
  }

  public int end() {
    return start + length;
  }

  @Override
  public void writeLazy(byte[] piece, int offset, int pieceLength) {
    if (pieceLength == length) {
      bytes = piece;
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
