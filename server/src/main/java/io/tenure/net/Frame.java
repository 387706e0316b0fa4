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
import io.tenure.wire.FieldCount;
import io.tenure.wire.FlatMessage;
import io.tenure.wire.FrameKinds;
import io.tenure.wire.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * One message between two mailboxes. On the wire: the body's length (4 bytes), its kind (1), the
 * two mailboxes (4 each), and the body.
 */
record Frame(int to, int from, Message message) {
  static final int MAX_BODY_BYTES = 64 << 20;

  private static final int HEADER_BYTES = 13;
  private static final Map<Class<?>, Integer> KINDS = new HashMap<>();
  private static final Parser<?>[] PARSERS = new Parser<?>[256];
  private static final Descriptor[] TYPES = new Descriptor[256];

  static {
    for (FieldDescriptor field : FrameKinds.getDescriptor().getFields()) {
      Message example = FlatMessage.of(FrameKinds.newBuilder().newBuilderForField(field).build());
      KINDS.put(example.getClass(), field.getNumber());
      PARSERS[field.getNumber()] = example.getParserForType();
      TYPES[field.getNumber()] = field.getMessageType();
    }
  }

  /** A frame for the link itself rather than for a mailbox. */
  static Frame of(Message message) {
    return new Frame(0, 0, message);
  }

  int size() {
    return HEADER_BYTES + bodyBytes();
  }

  private int bodyBytes() {
    return message instanceof FlatMessage flat ? flat.recordBytes() : message.getSerializedSize();
  }

  void writeTo(ByteBuf out) {
    int length = bodyBytes();
    out.ensureWritable(HEADER_BYTES + length);
    out.writeInt(length).writeByte(KINDS.get(message.getClass())).writeInt(to).writeInt(from);
    try {
      var body = CodedOutputStream.newInstance(out.nioBuffer(out.writerIndex(), length));
      if (message instanceof FlatMessage flat) {
        flat.writeRecord(body);
      } else {
        message.writeTo(body);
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
    if (PARSERS[kind] == null) {
      throw new CorruptedFrameException("a frame of unknown kind " + kind);
    }
    try {
      return new Frame(to, from, parse(kind, in.readSlice(length).nioBuffer()));
    } catch (IOException e) {
      throw new CorruptedFrameException("a malformed frame of kind " + kind, e);
    }
  }

  private static Message parse(int kind, ByteBuffer body) throws IOException {
    return switch (kind) {
      case FrameKinds.CALL_FIELD_NUMBER -> Call.readRecord(body);
      case FrameKinds.REPLY_FIELD_NUMBER -> Reply.readRecord(body);
      default -> {
        FieldCount.check(body, TYPES[kind]);
        yield (Message) PARSERS[kind].parseFrom(CodedInputStream.newInstance(body));
      }
    };
  }
}
