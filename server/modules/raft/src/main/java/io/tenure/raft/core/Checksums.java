package io.tenure.raft.core;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Takes a CRC-32C of bytes where they lie. Given a read-only buffer, the JDK would copy them. */
public final class Checksums extends ByteOutput {
  private final CRC32C crc = new CRC32C();

  public static int of(ByteString body) {
    return of(new byte[0], body);
  }

  static int of(byte[] head, ByteString body) {
    return new Checksums().of(head, 0, head.length, body);
  }

  /** Of a part of an array, and then the body. One thread may call this again and again. */
  public int of(byte[] head, int offset, int length, ByteString body) {
    crc.reset();
    write(head, offset, length);
    try {
      UnsafeByteOperations.unsafeWriteTo(body, this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (int) crc.getValue();
  }

  @Override
  public void write(byte value) {
    crc.update(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    crc.update(bytes, offset, length);
  }

  @Override
  public void write(ByteBuffer bytes) {
    crc.update(bytes);
  }

  @Override
  public void writeLazy(byte[] bytes, int offset, int length) {
    write(bytes, offset, length);
  }

  @Override
  public void writeLazy(ByteBuffer bytes) {
    write(bytes);
  }
}
