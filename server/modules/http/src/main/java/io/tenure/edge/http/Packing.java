package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.edge.metering.Holdings;
import io.tenure.payload.BytesJson;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * How one socket gets its events, results, messages and views, where that is not simply their JSON.
 *
 * <p>A frame is a short start, which may be the socket's own, and a {@link PackedValue}, which all
 * sockets with the same packing share.
 *
 * @param takesBinary a value that is bytes goes in a binary frame: a line of JSON, and then the
 *     bytes
 */
record Packing(boolean takesBinary, boolean deflates) {
  static final Packing PLAIN = new Packing(false, false);

  /** Sockets share these, so that they are in the processor's cache. */
  private static final List<Packing> ALL =
      List.of(PLAIN, new Packing(false, true), new Packing(true, false), new Packing(true, true));

  /** The subprotocol by which a client asks for binary frames. */
  static final String BINARY_SUBPROTOCOL = "tenure.binary";

  /** A smaller value gains too little. See journal/bytes-and-compression.md. */
  private static final int LEAST_COMPRESSED_BYTES = 512;

  /** A larger value would hold up the loop's other clients for too long. */
  private static final int MOST_COMPRESSED_BYTES = 1 << 20;

  static Packing of(boolean takesBinary, boolean deflates) {
    return ALL.get(ALL.indexOf(new Packing(takesBinary, deflates)));
  }

  /** Whether the value has to be {@linkplain #write written by this}. */
  boolean changes(ByteString json) {
    return compresses(json.size()) || BytesJson.isBytes(json);
  }

  boolean compresses(int bytes) {
    return deflates && bytes >= LEAST_COMPRESSED_BYTES && bytes <= MOST_COMPRESSED_BYTES;
  }

  /** As {@link SocketWriter#writeIfRoom}. The frame's start ends with the value's name. */
  boolean write(SocketWriter writer, OwedFrame.Json plain) {
    PackedValue value = PackedValue.of(plain.value, this);
    String start = plain.startText();
    byte[] head =
        (value.isBinary ? start.substring(0, start.lastIndexOf(',')) + "}\n" : start)
            .getBytes(UTF_8);
    int headBytes = head.length + (value.isCompressed ? Deflate.BLOCK_HEADER_BYTES : 0);
    int kind =
        (value.isBinary ? SocketWriter.BINARY : SocketWriter.TEXT)
            | (value.isCompressed ? Deflate.RESERVED_BIT << 4 : 0);
    ByteBuffer frame = SocketWriter.header((byte) kind, headBytes + value.bytes.size(), headBytes);
    if (value.isCompressed) {
      Deflate.putUncompressed(frame, head);
    } else {
      frame.put(head);
    }
    if (value.bytes.size() > Holdings.COPIED_BYTES) {
      return writer.writeLarge(frame.flip(), value.bytes, /* end= */ null);
    }
    writer.write(new OwedFrame.Encoded(frame.flip()));
    writer.writeAnySize(value.buffer);
    return true;
  }
}
