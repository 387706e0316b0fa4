package io.tenure.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;

/**
 * How a rejection with a code fits into the bytes that otherwise hold an error's text. Those bytes
 * are what is kept under an idempotency key, so a repeat gets the code and the data too.
 */
public final class Rejections {
  /** No UTF-8 text starts with this byte. */
  private static final ByteString MARKER = ByteString.copyFrom(new byte[] {(byte) 0xff});

  private Rejections() {}

  public static ByteString encode(Rejection rejection) {
    return rejection.getCode().isEmpty()
        ? rejection.getDetailBytes()
        : MARKER.concat(rejection.toByteString());
  }

  /** Plain text gives a rejection that has only a detail. */
  public static Rejection decode(ByteString value) {
    try {
      return value.startsWith(MARKER)
          ? Rejection.parseFrom(value.substring(MARKER.size()))
          : Rejection.newBuilder().setDetail(value.toStringUtf8()).build();
    } catch (InvalidProtocolBufferException _) {
      return Rejection.newBuilder().setDetail("a host sent a malformed rejection").build();
    }
  }
}
