package io.tenure.net;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import io.tenure.wire.Call;
import io.tenure.wire.Events;
import io.tenure.wire.FieldCount;
import io.tenure.wire.FlatMessage;
import io.tenure.wire.FrameKinds;
import io.tenure.wire.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Messages between two mailboxes. On the wire: the body's length (4 bytes), its kind (1), the two
 * mailboxes (4 each), and the body.
 *
 * <p>Most frames have one message. The calls, replies and events of one pass share a frame, which
 * is then an <em>envelope</em>. Its body has, for each of them, a length (4 bytes, little-endian),
 * a kind (1) and the message.
 *
 * @param size its length on the wire
 */
record Frame(int to, int from, List<Message> messages, int size) {
  static final int MAX_BODY_BYTES = 64 << 20;

  /**
   * An envelope holds no more, so decoding one takes no more heap than decoding a small message.
   */
  static final int MOST_ENCLOSED = 256;

  static final int MAX_ENVELOPE_BYTES = 256 << 10;

  /** No field of {@link FrameKinds} has this number. */
  static final int ENVELOPE = 255;

  private static final int HEADER_BYTES = 13;
  private static final int ENCLOSED_HEADER_BYTES = 5;
  private static final Map<Class<?>, Integer> KINDS = new HashMap<>();
  private static final Parser<?>[] PARSERS = new Parser<?>[ENVELOPE];
  private static final Descriptor[] TYPES = new Descriptor[ENVELOPE];

  static {
    for (FieldDescriptor field : FrameKinds.getDescriptor().getFields()) {
      Message example = FlatMessage.of(FrameKinds.newBuilder().newBuilderForField(field).build());
      KINDS.put(example.getClass(), field.getNumber());
      PARSERS[field.getNumber()] = example.getParserForType();
      TYPES[field.getNumber()] = field.getMessageType();
    }
  }

  Frame(int to, int from, Message message) {
    this(to, from, List.of(message), HEADER_BYTES + bytesOf(message));
  }

  /** A frame for the link itself rather than for a mailbox. */
  static Frame of(Message message) {
    return new Frame(0, 0, message);
  }

  /** Puts the messages into as few frames as keep their order. Nobody may change the list. */
  static void pack(int to, int from, List<Message> messages, Consumer<Frame> packed) {
    int first = 0;
    while (first < messages.size()) {
      int end = first;
      int bodyBytes = 0;
      while (end < messages.size()
          && end - first < MOST_ENCLOSED
          && enclosedKindOf(messages.get(end)) != 0) {
        int bytes = ENCLOSED_HEADER_BYTES + bytesOf(messages.get(end));
        if (bytes > MAX_ENVELOPE_BYTES - bodyBytes) {
          break;
        }
        bodyBytes += bytes;
        end++;
      }
      if (end - first < 2) {
        packed.accept(new Frame(to, from, messages.get(first++)));
      } else {
        // A copy of a part, since a view would keep the other messages in memory, uncounted.
        List<Message> enclosed =
            end - first == messages.size() ? messages : List.copyOf(messages.subList(first, end));
        packed.accept(new Frame(to, from, enclosed, HEADER_BYTES + bodyBytes));
        first = end;
      }
    }
  }

  /** The only message, or an envelope's first. All in an envelope are alike to a link. */
  Message message() {
    return messages.getFirst();
  }

  /** It is 0 for a message that no envelope may hold. */
  private static int enclosedKindOf(Message message) {
    if (message instanceof Call) {
      return FrameKinds.CALL_FIELD_NUMBER;
    } else if (message instanceof Reply) {
      return FrameKinds.REPLY_FIELD_NUMBER;
    }
    return message instanceof Events ? FrameKinds.EVENTS_FIELD_NUMBER : 0;
  }

  private static int bytesOf(Message message) {
    return message instanceof FlatMessage flat ? flat.recordBytes() : message.getSerializedSize();
  }

  void writeTo(ByteBuf out) {
    boolean isEnvelope = messages.size() > 1;
    int length = size - HEADER_BYTES;
    out.ensureWritable(size);
    out.writeInt(length).writeByte(isEnvelope ? ENVELOPE : KINDS.get(message().getClass()));
    out.writeInt(to).writeInt(from);
    try {
      var body = CodedOutputStream.newInstance(out.nioBuffer(out.writerIndex(), length));
      for (int i = 0; i < messages.size(); i++) {
        Message message = messages.get(i);
        if (isEnvelope) {
          body.writeFixed32NoTag(bytesOf(message));
          body.writeRawByte(enclosedKindOf(message));
        }
        if (message instanceof FlatMessage flat) {
          flat.writeRecord(body);
        } else {
          message.writeTo(body);
        }
      }
      body.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.writerIndex(out.writerIndex() + length);
  }

  /** Returns null, and consumes nothing, until the whole frame has arrived. */
  static Frame readFrom(ByteBuf in, int maxBodyBytes) {
    if (in.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int length = in.getInt(in.readerIndex());
    if (length < 0 || length > maxBodyBytes) {
      throw new CorruptedFrameException("a frame of " + length + " bytes");
    }
    if (in.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    int kind = in.skipBytes(Integer.BYTES).readUnsignedByte();
    int to = in.readInt();
    int from = in.readInt();
    if (kind != ENVELOPE && PARSERS[kind] == null) {
      throw new CorruptedFrameException("a frame of unknown kind " + kind);
    }
    try {
      ByteBuffer body = in.readSlice(length).nioBuffer();
      List<Message> messages = kind == ENVELOPE ? open(body) : List.of(parse(kind, body));
      return new Frame(to, from, messages, HEADER_BYTES + length);
    } catch (IOException e) {
      throw new CorruptedFrameException("a malformed frame of kind " + kind, e);
    }
  }

  private static List<Message> open(ByteBuffer envelope) throws IOException {
    if (envelope.remaining() > MAX_ENVELOPE_BYTES) {
      throw new IOException("an envelope is too large");
    }
    List<Message> messages = new ArrayList<>();
    while (envelope.remaining() >= ENCLOSED_HEADER_BYTES && messages.size() < MOST_ENCLOSED) {
      int length = Integer.reverseBytes(envelope.getInt());
      int kind = envelope.get();
      boolean mayBeEnclosed =
          kind == FrameKinds.CALL_FIELD_NUMBER
              || kind == FrameKinds.REPLY_FIELD_NUMBER
              || kind == FrameKinds.EVENTS_FIELD_NUMBER;
      if (!mayBeEnclosed || length < 0 || length > envelope.remaining()) {
        throw new IOException("an envelope holds %d bytes of kind %d".formatted(length, kind));
      }
      messages.add(parse(kind, envelope.slice(envelope.position(), length)));
      envelope.position(envelope.position() + length);
    }
    if (envelope.hasRemaining() || messages.size() < 2) {
      throw new IOException("an envelope has too few messages, or too many");
    }
    return messages;
  }

  private static Message parse(int kind, ByteBuffer body) throws IOException {
    return switch (kind) {
      case FrameKinds.CALL_FIELD_NUMBER -> Call.readRecord(body);
      case FrameKinds.REPLY_FIELD_NUMBER -> Reply.readRecord(body);
      case FrameKinds.EVENTS_FIELD_NUMBER -> Events.readRecord(body);
      default -> {
        FieldCount.check(body, TYPES[kind]);
        yield (Message) PARSERS[kind].parseFrom(CodedInputStream.newInstance(body));
      }
    };
  }
}
