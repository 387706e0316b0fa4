package io.tenure.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Counts the fields of an encoded message before it is decoded. Two bytes on the wire can become an
 * object of fifty, so a frame's size in bytes does not bound the heap that decoding it takes.
 */
public final class FieldCount {
  /** The largest commit has half a million writes, of three fields each. */
  private static final int MOST_FIELDS = 1 << 21;

  /** Each is kept in several objects. */
  private static final int WEIGHT_OF_AN_UNKNOWN_FIELD = 8;

  /** A field takes at least two bytes. */
  private static final int ALWAYS_FEW_BYTES = 2 * MOST_FIELDS / WEIGHT_OF_AN_UNKNOWN_FIELD;

  private FieldCount() {}

  /** Throws if there are too many, or if the bytes are malformed. */
  public static void check(ByteBuffer body, Descriptor type) throws IOException {
    if (!areAlwaysFew(body.remaining())) {
      count(body, type, 0);
    }
  }

  static boolean areAlwaysFew(int encodedBytes) {
    return encodedBytes <= ALWAYS_FEW_BYTES;
  }

  /** Adds the message's fields to an earlier count, and throws if they are too many together. */
  static long count(ByteBuffer body, Descriptor type, long before) throws IOException {
    return count(CodedInputStream.newInstance(body.duplicate()), type, before);
  }

  static long checked(long count) throws InvalidProtocolBufferException {
    if (count > MOST_FIELDS) {
      throw new InvalidProtocolBufferException("it has too many fields");
    }
    return count;
  }

  /** No message of the protocol contains its own type, so the recursion is shallow. */
  private static long count(CodedInputStream in, Descriptor type, long before) throws IOException {
    long count = before;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      boolean hasLength = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (wireType == WireFormat.WIRETYPE_START_GROUP) {
        throw new InvalidProtocolBufferException("the protocol has no groups");
      } else if (field != null && hasLength && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = in.pushLimit(in.readRawVarint32());
        count = count(in, field.getMessageType(), count + 1);
        in.popLimit(outerLimit);
      } else if (field != null && hasLength && field.isPackable()) {
        int bytes = in.readRawVarint32();
        in.skipRawBytes(bytes);
        count += 1L + bytes;
      } else {
        in.skipField(tag);
        boolean isKnown = field != null && wireType == field.getLiteType().getWireType();
        count += isKnown ? 1 : WEIGHT_OF_AN_UNKNOWN_FIELD;
      }
      checked(count);
    }
    return count;
  }
}
