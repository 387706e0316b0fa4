package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;

/**
 * An HTTP response, as the bytes that go out. Nearly all of a head is the same every time, so
 * filling a map of headers for Netty to check and encode would be wasted work.
 *
 * @param head the status line and the headers, each with its line end
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
record EncodedResponse(byte[] head, ByteString body) {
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

  /** The lines are not checked, so they must hold nothing that a client sent. */
  static EncodedResponse of(String lines, byte[] body) {
    return of(lines, UnsafeByteOperations.unsafeWrap(body));
  }

  static EncodedResponse of(String lines, ByteString body) {
    return new EncodedResponse(head(lines, body.size()), body);
  }

  /** For a body that is sent after it, from another buffer. */
  static EncodedResponse headOnly(String lines, int bodyBytes) {
    return new EncodedResponse(head(lines, bodyBytes), ByteString.EMPTY);
  }

  private static byte[] head(String lines, int bodyBytes) {
    return (lines + "content-length: " + bodyBytes + "\r\n").getBytes(ISO_8859_1);
  }

  /** The same response with more header lines, which must hold nothing unchecked either. */
  EncodedResponse with(String lines) {
    return lines.isEmpty()
        ? this
        : new EncodedResponse((new String(head, ISO_8859_1) + lines).getBytes(ISO_8859_1), body);
  }

  /** No cache may keep a response, since a read that it repeated could be out of date. */
  static String firstLines(int status, String contentType) {
    return "HTTP/1.1 %s\r\ncontent-type: %s\r\ncache-control: no-store\r\n"
        .formatted(HttpResponseStatus.valueOf(status), contentType);
  }

  int size(Ending ending, boolean withBody) {
    return head.length + ending.bytes.length + (withBody ? body.size() : 0);
  }

  void copyTo(ByteBuffer out, Ending ending, boolean withBody) {
    out.put(head).put(ending.bytes);
    if (withBody) {
      body.copyTo(out);
    }
  }

  ByteBuf encode(ByteBufAllocator buffers, Ending ending, boolean withBody) {
    int bytes = size(ending, withBody);
    ByteBuf encoded = buffers.ioBuffer(bytes).writerIndex(bytes);
    copyTo(encoded.nioBuffer(), ending, withBody);
    return encoded;
  }
}
