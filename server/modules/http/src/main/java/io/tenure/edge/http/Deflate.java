package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * The WebSocket extension permessage-deflate (RFC 7692).
 *
 * <p>Neither side keeps a dictionary from one message to the next. That compresses small messages
 * less, but a socket then holds no memory for it, where a dictionary would take about 300 KiB. And
 * the same compressed bytes suit every member of a room.
 */
final class Deflate {
  /** The bit among a frame's three reserved ones which says that its message is compressed. */
  static final int RESERVED_BIT = 0b100;

  /**
   * An uncompressed block starts with a byte for its type, its length, and that length inverted.
   */
  static final int BLOCK_HEADER_BYTES = 5;

  private static final String NAME = "permessage-deflate";
  private static final String AGREEMENT =
      NAME + "; server_no_context_takeover; client_no_context_takeover";

  /** The JDK compresses with no other size. */
  private static final String FULL_WINDOW = "server_max_window_bits=15";

  private static final Set<String> PARAMETERS =
      Set.of("client_max_window_bits", "server_no_context_takeover", "client_no_context_takeover");

  /** Every message would end with these bytes, so they are not sent. */
  private static final byte[] TRAILER = {0, 0, -1, -1};

  /** The trailer and an empty final block, on which only a whole message finishes. */
  private static final byte[] END = {0, 0, -1, -1, 1, 0, 0, -1, -1};

  private static final int WINDOW_BYTES = 32 << 10;

  /** Each costs a copy of the window, and may take as little as two bytes. */
  private static final int MOST_FINAL_BLOCKS = 1024;

  private static final ThreadLocal<Deflate> OF_THREAD = ThreadLocal.withInitial(Deflate::new);

  private final Deflater deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true);
  private final Inflater inflater = new Inflater(/* nowrap= */ true);
  private final byte[] buffer = new byte[16 << 10];

  private Deflate() {}

  static Deflate ofThisThread() {
    return OF_THREAD.get();
  }

  /** The answer to the first of a client's offers that suits, if any does. */
  static Optional<String> agreementWith(HttpHeaders upgrade) {
    return upgrade.getAll(HttpHeaderNames.SEC_WEBSOCKET_EXTENSIONS).stream()
        .flatMap(header -> Stream.of(header.replaceAll("[\\s\"]", "").split(",", -1)))
        .map(offer -> List.of(offer.split(";", -1)))
        .filter(
            offer ->
                offer.getFirst().equals(NAME) && offer.stream().skip(1).allMatch(Deflate::suits))
        .map(offer -> offer.contains(FULL_WINDOW) ? AGREEMENT + "; " + FULL_WINDOW : AGREEMENT)
        .findFirst();
  }

  private static boolean suits(String parameter) {
    return parameter.equals(FULL_WINDOW) || PARAMETERS.contains(parameter.split("=", -1)[0]);
  }

  /**
   * Begins a message with a few bytes as they are. Whatever {@link #compress} has returned may
   * follow, since that refers to nothing before it.
   */
  static void putUncompressed(ByteBuffer message, byte[] bytes) {
    short length = Short.reverseBytes((short) bytes.length);
    message.put((byte) 0).putShort(length).putShort((short) ~length).put(bytes);
  }

  /** These bytes as the end of a compressed message. */
  byte[] compress(byte[] plain) {
    var compressed = new ByteArrayOutputStream();
    deflater.setInput(plain);
    int count;
    do {
      count = deflater.deflate(buffer, 0, buffer.length, Deflater.SYNC_FLUSH);
      compressed.write(buffer, 0, count);
    } while (count == buffer.length);
    deflater.reset();
    return Arrays.copyOf(compressed.toByteArray(), compressed.size() - TRAILER.length);
  }

  /**
   * A whole message. It is null if that would have more than so many bytes.
   *
   * @throws DataFormatException also if the message ends within a block
   */
  byte[] inflate(byte[] compressed, int mostBytes) throws DataFormatException {
    ByteBuffer input = ByteBuffer.wrap(compressed);
    ByteBuf plain = Unpooled.buffer();
    try {
      for (int streams = 0; input.hasRemaining(); streams++) {
        if (streams == MOST_FINAL_BLOCKS) {
          throw new DataFormatException("the message has too many final blocks");
        }
        // A message may go on after a final block, and refer to what came before it.
        int windowBytes = Math.min(WINDOW_BYTES, plain.writerIndex());
        inflater.reset();
        inflater.setDictionary(plain.nioBuffer(plain.writerIndex() - windowBytes, windowBytes));
        inflater.setInput(input);
        for (int count = inflater.inflate(buffer); count > 0; count = inflater.inflate(buffer)) {
          if (count > mostBytes - plain.writerIndex()) {
            return null;
          }
          plain.writeBytes(buffer, 0, count);
        }
        if (!inflater.finished()) {
          inflater.setInput(END);
          if (inflater.inflate(buffer) > 0 || !inflater.finished()) {
            throw new DataFormatException("the message ends within a block");
          }
        }
      }
      return ByteBufUtil.getBytes(plain);
    } finally {
      plain.release();
      inflater.reset();
    }
  }
}
