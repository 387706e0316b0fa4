package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tenure.edge.Result;
import java.nio.ByteBuffer;

/**
 * An HTTP response, as the pieces that are copied into the buffer that goes out. Nearly all of a
 * head is the same every time, so filling a map of headers for Netty to check and encode would be
 * wasted work.
 *
 * @param lines the status line and the headers, each with its line end. They are not checked, so
 *     they must hold nothing that a client sent
 * @param owner the host whose activation has answered, or empty
 * @param hasLength false for a status that may have no Content-Length
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
record EncodedResponse(byte[] lines, String owner, long epoch, boolean hasLength, ByteString body) {
  private static final byte[] OWNER = bytesOf("Tenure-Owner: ");
  private static final byte[] EPOCH = bytesOf("\r\nTenure-Epoch: ");
  private static final byte[] LENGTH = bytesOf("content-length: ");
  private static final byte[] LINE_END = bytesOf("\r\n");

  /** What a response says of its connection, and the empty line after that. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Ending {
    PLAIN("\r\n"),
    KEEP_ALIVE("connection: keep-alive\r\n\r\n"),
    CLOSE("connection: close\r\n\r\n");

    private final byte[] bytes;

    Ending(String text) {
      bytes = text.getBytes(ISO_8859_1);
    }
  }

  static EncodedResponse of(String lines, byte[] body) {
    return of(lines, UnsafeByteOperations.unsafeWrap(body));
  }

  static EncodedResponse of(String lines, ByteString body) {
    return new EncodedResponse(bytesOf(lines), "", 0, /* hasLength= */ true, body);
  }

  /** It names the activation that gave this result, if one did. */
  static EncodedResponse of(byte[] lines, Result result, ByteString body) {
    return new EncodedResponse(lines, result.owner(), result.epoch(), /* hasLength= */ true, body);
  }

  static byte[] bytesOf(String lines) {
    return lines.getBytes(ISO_8859_1);
  }

  /** The same response with more header lines. */
  EncodedResponse with(String more) {
    byte[] all = bytesOf(new String(lines, ISO_8859_1) + more);
    return new EncodedResponse(all, owner, epoch, hasLength, body);
  }

  /** No cache may keep a response, since a read that it repeated could be out of date. */
  static String firstLines(int status, String contentType) {
    return "HTTP/1.1 %s\r\ncontent-type: %s\r\ncache-control: no-store\r\n"
        .formatted(HttpResponseStatus.valueOf(status), contentType);
  }

  /** {@code more} has the header lines that the request has earned, such as those of CORS. */
  int size(String more, Ending ending, boolean withBody) {
    int bytes = lines.length + more.length() + ending.bytes.length;
    if (!owner.isEmpty()) {
      bytes += OWNER.length + owner.length();
      bytes += EPOCH.length + Ascii.lengthOf(epoch) + LINE_END.length;
    }
    if (hasLength) {
      bytes += LENGTH.length + Ascii.lengthOf(body.size()) + LINE_END.length;
    }
    return bytes + (withBody ? body.size() : 0);
  }

  void copyTo(ByteBuffer out, String more, Ending ending, boolean withBody) {
    out.put(lines);
    if (!owner.isEmpty()) {
      Ascii.putText(out.put(OWNER), owner);
      Ascii.putNumber(out.put(EPOCH), epoch);
      out.put(LINE_END);
    }
    if (hasLength) {
      Ascii.putNumber(out.put(LENGTH), body.size());
      out.put(LINE_END);
    }
    Ascii.putText(out, more);
    out.put(ending.bytes);
    if (withBody) {
      body.copyTo(out);
    }
  }

  ByteBuf encode(ByteBufAllocator buffers, String more, Ending ending, boolean withBody) {
    int bytes = size(more, ending, withBody);
    ByteBuf encoded = buffers.ioBuffer(bytes).writerIndex(bytes);
    copyTo(encoded.nioBuffer(), more, ending, withBody);
    return encoded;
  }
}
