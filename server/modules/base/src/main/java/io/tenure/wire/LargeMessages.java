package io.tenure.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Puts a message into one array with as few copies as can be, since it may be large. */
public final class LargeMessages {
  private LargeMessages() {}

  /** The fields of the first message and then those of the second. Each byte is copied once. */
  public static ByteString encode(MessageLite first, MessageLite second) {
    byte[] bytes = new byte[first.getSerializedSize() + second.getSerializedSize()];
    CodedOutputStream fields = CodedOutputStream.newInstance(bytes);
    try {
      first.writeTo(fields);
      second.writeTo(fields);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** The same bytes in one array. They are copied only if they lie in several. */
  public static ByteString inOnePiece(ByteString encoded) {
    var shared = new SharedBytes(encoded);
    return UnsafeByteOperations.unsafeWrap(shared.bytes, shared.start, encoded.size());
  }
}
