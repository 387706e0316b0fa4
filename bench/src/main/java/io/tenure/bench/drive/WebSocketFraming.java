package io.tenure.bench.drive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.concurrent.TimeUnit;

/** The client's side of RFC 6455 on one link: the handshake, and then text messages. */
final class WebSocketFraming implements Link.Listener {
  interface Listener {
    void text(byte[] bytes, int from, int length);

    /** As {@link Link.Listener#closed}. */
    void closed(Throwable refusal);
  }

  private static final String KEY = "dGVudXJlIGJlbmNoIGtleQ==";
  private static final String ACCEPT = acceptFor(KEY);
  private static final int SWITCHING_PROTOCOLS = 101;
  private static final int HANDSHAKE_SECONDS = 10;

  private static final int CONTINUATION = 0;
  private static final int TEXT = 1;
  private static final int CLOSE = 8;
  private static final int PING = 9;
  private static final int PONG = 10;
  private static final int FINAL = 0x80;
  private static final int MASKED = 0x80;
  private static final int TWO_BYTES_FOLLOW = 126;
  private static final int EIGHT_BYTES_FOLLOW = 127;
  private static final short NORMAL_CLOSURE = 1000;

  private final Lane lane;
  private final Listener listener;
  private final Link link;
  private String handshake;
  private boolean isOpen;

  /** The frames of this turn of the loop, or null. */
  private ByteBuf unflushed;

  /** The fragments of a message so far, or null. */
  private ByteBuf fragments;

  WebSocketFraming(Lane lane, URI edge, String path, String home, Listener listener) {
    this.lane = lane;
    this.listener = listener;
    this.handshake =
        ("GET " + path + " HTTP/1.1\r\nHost: " + edge.getAuthority())
            + (Credentials.current().headerLine() + "\r\nTenure-Home: " + home)
            + "\r\nUpgrade: websocket\r\nConnection: upgrade\r\nSec-WebSocket-Version: 13"
            + ("\r\nSec-WebSocket-Key: " + KEY + "\r\n\r\n");
    this.link = Link.open(lane, edge, this);
  }

  private static String acceptFor(String key) {
    try {
      String salted = key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
      return Base64.getEncoder()
          .encodeToString(
              MessageDigest.getInstance("SHA-1").digest(salted.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void connected() {
    ByteBuf request = lane.scratch().out();
    ByteBufUtil.writeAscii(request, handshake);
    handshake = null;
    link.write(request);
    lane.loop().schedule(this::giveUpUnlessOpen, HANDSHAKE_SECONDS, TimeUnit.SECONDS);
  }

  private void giveUpUnlessOpen() {
    if (!isOpen) {
      link.close();
    }
  }

  void sendText(ByteBuf text) {
    send(TEXT, text);
  }

  void close() {
    if (isOpen) {
      send(CLOSE, lane.scratch().out().writeShort(NORMAL_CLOSURE));
      flush();
    }
    link.close();
  }

  private void send(int opcode, ByteBuf payload) {
    int length = payload.readableBytes();
    if (unflushed == null) {
      // After the rest of this turn of the loop, so that a busy socket's calls share a packet.
      unflushed = Unpooled.buffer(length + 2 * Long.BYTES);
      lane.loop().execute(this::flush);
    }
    unflushed.writeByte(FINAL | opcode);
    if (length < TWO_BYTES_FOLLOW) {
      unflushed.writeByte(MASKED | length);
    } else if (length <= Character.MAX_VALUE) {
      unflushed.writeByte(MASKED | TWO_BYTES_FOLLOW).writeShort(length);
    } else {
      unflushed.writeByte(MASKED | EIGHT_BYTES_FOLLOW).writeLong(length);
    }
    int mask = lane.random().nextInt();
    int from = unflushed.writeIntLE(mask).writerIndex() + unflushed.arrayOffset();
    byte[] frames = unflushed.writeBytes(payload).array();
    for (int i = 0; i < length; i++) {
      frames[from + i] ^= (byte) (mask >>> (i * Byte.SIZE));
    }
  }

  private void flush() {
    if (unflushed != null) {
      link.write(unflushed);
      unflushed = null;
    }
  }

  @Override
  public int read(byte[] bytes, int length) {
    int at = isOpen ? 0 : readHandshake(bytes, length);
    while (isOpen && !link.isClosed() && at + 2 <= length) {
      long size = bytes[at + 1];
      int sizeBytes = size == TWO_BYTES_FOLLOW ? 2 : size == EIGHT_BYTES_FOLLOW ? Long.BYTES : 0;
      int from = at + 2 + sizeBytes;
      for (int i = at + 2; i < Math.min(from, length); i++) {
        size = (i == at + 2 ? 0 : size << Byte.SIZE) | Byte.toUnsignedInt(bytes[i]);
      }
      if (size < 0) {
        throw new IllegalArgumentException("a frame is masked, or too long");
      } else if (size > length - from) {
        break;
      }
      take(Byte.toUnsignedInt(bytes[at]), bytes, from, (int) size);
      at = from + (int) size;
    }
    return at;
  }

  private int readHandshake(byte[] bytes, int length) {
    ResponseHead head = ResponseHead.parse(bytes, length);
    if (head == null) {
      return 0;
    } else if (head.status != SWITCHING_PROTOCOLS || !head.socketAccept.equals(ACCEPT)) {
      throw new IllegalArgumentException("a socket's handshake failed with " + head.status);
    }
    isOpen = true;
    return head.bodyAt;
  }

  private void take(int kind, byte[] bytes, int from, int length) {
    boolean isAmongFragments = (kind & ~FINAL) == CONTINUATION;
    if ((kind & ~FINAL) < CLOSE && isAmongFragments != (fragments != null)) {
      throw new IllegalArgumentException("a message's fragments are out of order");
    }
    switch (kind) {
      case FINAL | TEXT -> listener.text(bytes, from, length);
      case TEXT -> fragments = Unpooled.buffer().writeBytes(bytes, from, length);
      case CONTINUATION -> fragments.writeBytes(bytes, from, length);
      case FINAL | CONTINUATION -> {
        ByteBuf whole = fragments.writeBytes(bytes, from, length);
        fragments = null;
        listener.text(whole.array(), whole.arrayOffset(), whole.readableBytes());
      }
      case FINAL | PING -> send(PONG, Unpooled.wrappedBuffer(bytes, from, length));
      case FINAL | PONG -> {}
      case FINAL | CLOSE -> close();
      default -> throw new IllegalArgumentException("a frame of the kind " + kind);
    }
  }

  @Override
  public void closed(Throwable refusal) {
    listener.closed(refusal);
  }
}
