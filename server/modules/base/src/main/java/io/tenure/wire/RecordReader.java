package io.tenure.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads one {@link FlatMessage} from another node. It keeps nothing that refers to the buffer. */
final class RecordReader {
  final ByteBuffer in;

  /** Takes all that remains of the buffer, which must hold at least the record's fixed part. */
  RecordReader(ByteBuffer record, int fixedBytes) throws InvalidProtocolBufferException {
    in = record.slice().order(ByteOrder.LITTLE_ENDIAN);
    require(in.remaining() >= fixedBytes, "it is too short");
  }

  static void require(boolean holds, String otherwise) throws InvalidProtocolBufferException {
    if (!holds) {
      throw new InvalidProtocolBufferException("a malformed record: " + otherwise);
    }
  }

  byte[] bytes(int length) throws InvalidProtocolBufferException {
    requireLength(length);
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  ByteString payload(int length) throws InvalidProtocolBufferException {
    requireLength(length);
    return length == 0 ? ByteString.EMPTY : ByteString.copyFrom(in, length);
  }

  private void requireLength(int length) throws InvalidProtocolBufferException {
    require(length >= 0 && length <= in.remaining(), "a part runs past its end");
  }

  /** The rest of the record, as a message of the type of {@code none}, which stands for no rest. */
  Message rare(Message none) throws IOException {
    if (!in.hasRemaining()) {
      return none;
    }
    FieldCount.check(in, none.getDescriptorForType());
    return none.getParserForType().parseFrom(CodedInputStream.newInstance(in));
  }
}
