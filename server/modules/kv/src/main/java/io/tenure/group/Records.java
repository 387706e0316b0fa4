package io.tenure.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.wire.LargeMessages;

/** Reads back what a machine itself wrote to its log or table, both of which have checksums. */
public final class Records {
  private Records() {}

  /** A record that is absent reads as one with every field at its default. */
  public static <T> T parse(Parser<T> parser, byte[] stored) {
    try {
      return parser.parseFrom(stored == null ? new byte[0] : stored);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a stored record is unreadable", e);
    }
  }

  /** The result's fields of bytes are views of the entry, so whoever keeps one keeps all of it. */
  public static <T> T parseSharing(Parser<T> parser, ByteString logged) {
    CodedInputStream input = LargeMessages.inOnePiece(logged).newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a log entry is unreadable", e);
    }
  }

  public static <T> T parse(Parser<T> parser, ByteString logged) {
    try {
      return parser.parseFrom(logged);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a log entry is unreadable", e);
    }
  }
}
