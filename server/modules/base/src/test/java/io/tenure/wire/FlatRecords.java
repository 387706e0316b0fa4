package io.tenure.wire;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Writes and reads flat messages as a link does. */
public final class FlatRecords {
  private FlatRecords() {}

  public static byte[] bytesOf(FlatMessage message) {
    byte[] record = new byte[message.recordBytes()];
    var out = CodedOutputStream.newInstance(record);
    try {
      message.writeRecord(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.checkNoSpaceLeft();
    return record;
  }

  /** What another node gets. A message that is not flat is returned as it is. */
  public static Message overLink(Message message) {
    try {
      return switch (message) {
        case Call call -> Call.readRecord(ByteBuffer.wrap(bytesOf(call)));
        case Reply reply -> Reply.readRecord(ByteBuffer.wrap(bytesOf(reply)));
        case Events events -> Events.readRecord(ByteBuffer.wrap(bytesOf(events)));
        default -> message;
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
