package io.tenure.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes a message so that a large one shares its large values with the result. */
public final class LargeMessages {
  private static final int MOST_COPIED_BYTES = 2 << 20;
  private static final int BUFFER_BYTES = 32 << 10;

  private LargeMessages() {}

  /** The same bytes as {@link MessageLite#toByteString}. */
  public static ByteString encode(MessageLite message) {
    if (message.getSerializedSize() <= MOST_COPIED_BYTES) {
      return message.toByteString();
    }
    var out = new Pieces();
    try {
      CodedOutputStream fields = CodedOutputStream.newInstance(out, BUFFER_BYTES);
      message.writeTo(fields);
      fields.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteString.copyFrom(out.pieces);
  }

  /** The same bytes in one array. They are copied only if they lie in several. */
  public static ByteString inOnePiece(ByteString encoded) {
    var shared = new SharedBytes(encoded);
    return UnsafeByteOperations.unsafeWrap(shared.bytes, shared.start, encoded.size());
  }

  private static final class Pieces extends OutputStream {
    final List<ByteString> pieces = new ArrayList<>();

    @Override
    public void write(int oneByte) {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    /** What is larger than the encoder's buffer is a part of the message, which never changes. */
    @Override
    public void write(byte[] bytes, int offset, int length) {
      pieces.add(
          length > BUFFER_BYTES
              ? UnsafeByteOperations.unsafeWrap(bytes, offset, length)
              : ByteString.copyFrom(bytes, offset, length));
    }
  }
}
