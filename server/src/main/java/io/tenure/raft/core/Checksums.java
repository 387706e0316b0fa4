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

  private Checksums() {}

  public static int of(ByteString body) {
    return of(new byte[0], body);
  }

  static int of(byte[] head, ByteString body) {
    var checksum = new Checksums();
    checksum.write(head, 0, head.length);
    try {
      UnsafeByteOperations.unsafeWriteTo(body, checksum);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (int) checksum.crc.getValue();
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
