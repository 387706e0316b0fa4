package io.tenure.store.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.tenure.wire.KeyRecord;
import java.io.IOException;

/**
 * Walks through an encoded protobuf message one field at a time. Its user reads the common fields
 * straight from {@link #input}, and leaves each of the others to a generated builder. A field that
 * is added to the schema therefore needs no code here.
 */
final class FieldReader {
  /** The lowest bits of the tag of a field that has a length. Those of a number's tag are 0. */
  static final int DELIMITED = WireFormat.WIRETYPE_LENGTH_DELIMITED;

  interface Decoder<T> {
    T read(FieldReader fields) throws IOException;
  }

  final ByteString bytes;
  final CodedInputStream input;

  /** It is used again for each record, since a builder is larger than most records are. */
  final KeyRecord.Builder keyRecord = KeyRecord.newBuilder();

  private int fieldStart;

  private FieldReader(ByteString bytes) {
    this.bytes = bytes;
    this.input = bytes.newCodedInput();
  }

  /** Reads what a shard's log holds, which has checksums. */
  static <T> T decode(ByteString logged, Decoder<T> decoder) {
    try {
      return decoder.read(new FieldReader(logged));
    } catch (IOException e) {
      throw new IllegalStateException("a log entry is unreadable", e);
    }
  }

  /** Returns 0 at the end of the message. */
  int nextTag() throws IOException {
    fieldStart = position();
    return input.readTag();
  }

  int position() {
    return input.getTotalBytesRead();
  }

  /** Reads the message that is the value of the present field. */
  <T> T readNested(Decoder<T> decoder) throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    T value = decoder.read(this);
    input.popLimit(outerLimit);
    return value;
  }

  /** Has the builder decode the present field. */
  void leaveTo(Message.Builder builder) throws IOException {
    var _ = input.skipField(input.getLastTag());
    builder.mergeFrom(bytes.substring(fieldStart, position()));
  }
}
