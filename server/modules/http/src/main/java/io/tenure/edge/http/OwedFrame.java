package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * A frame, or a part of one, that waits for its socket's flush. It only refers to its bytes, which
 * are then copied once, into the buffer that goes to the kernel. It is a link in one socket's list.
 */
abstract sealed class OwedFrame {
  OwedFrame next;

  abstract int size();

  abstract void copyTo(ByteBuffer out);

  /** Bytes that are ready. They are left as they are, since other sockets may share them. */
  static final class Encoded extends OwedFrame {
    private final ByteBuffer bytes;

    Encoded(ByteBuffer bytes) {
      this.bytes = bytes;
    }

    @Override
    int size() {
      return bytes.remaining();
    }

    @Override
    void copyTo(ByteBuffer out) {
      out.put(out.position(), bytes, bytes.position(), bytes.remaining());
      out.position(out.position() + bytes.remaining());
    }
  }

  /** A whole message, as it is. */
  static final class Message extends OwedFrame {
    private final byte kind;
    private final ByteString payload;

    Message(byte kind, ByteString payload) {
      this.kind = kind;
      this.payload = payload;
    }

    @Override
    int size() {
      return SocketWriter.headerSize(payload.size()) + payload.size();
    }

    @Override
    void copyTo(ByteBuffer out) {
      SocketWriter.putHeader(out, kind, payload.size());
      payload.copyTo(out);
    }
  }

  /** The text of a frame up to its value. It may have a place for a number. */
  static final class Start {
    private final byte[] before;

    /** Null if there is no number. */
    private final byte[] after;

    Start(String text) {
      this.before = text.getBytes(UTF_8);
      this.after = null;
    }

    Start(String beforeNumber, String afterNumber) {
      this.before = beforeNumber.getBytes(UTF_8);
      this.after = afterNumber.getBytes(UTF_8);
    }

    /** The same start, with this text in place of the number. */
    Start with(String text) {
      return new Start(new String(before, UTF_8) + text + new String(after, UTF_8));
    }

    int size(long number) {
      return before.length + (after == null ? 0 : Ascii.lengthOf(number) + after.length);
    }

    void copyTo(ByteBuffer out, long number) {
      out.put(before);
      if (after != null) {
        Ascii.putNumber(out, number);
        out.put(after);
      }
    }
  }

  /** A whole frame whose text is a start, a JSON value, and a closing brace. */
  static final class Json extends OwedFrame {
    final ByteString value;
    private final Start start;
    private final long number;
    private final int textBytes;

    Json(Start start, long number, ByteString value) {
      this.start = start;
      this.number = number;
      this.value = value;
      this.textBytes = start.size(number) + value.size() + 1;
    }

    Json(String start, ByteString value) {
      this(new Start(start), 0, value);
    }

    @Override
    int size() {
      return SocketWriter.headerSize(textBytes) + textBytes;
    }

    @Override
    void copyTo(ByteBuffer out) {
      copyHeadTo(out);
      value.copyTo(out);
      out.put((byte) '}');
    }

    private void copyHeadTo(ByteBuffer out) {
      SocketWriter.putHeader(out, SocketWriter.TEXT, textBytes);
      start.copyTo(out, number);
    }

    /** The frame up to its value. */
    ByteBuffer head() {
      ByteBuffer head = ByteBuffer.allocate(size() - value.size() - 1);
      copyHeadTo(head);
      return head.flip();
    }

    /** The text up to the value. */
    String startText() {
      ByteBuffer text = ByteBuffer.allocate(start.size(number));
      start.copyTo(text, number);
      return new String(text.array(), UTF_8);
    }
  }
}
