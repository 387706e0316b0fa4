package io.tenure.payload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Base64;

/**
 * Marks a result, an event or a message that is bytes as a whole.
 *
 * <p>In JSON, bytes are a string of base64, and nothing tells that from text. So such a value is
 * followed by a line feed, which no other is. It is still the same JSON to every reader and every
 * earlier release, and an edge can send the bytes themselves to a client that asks for them.
 */
public final class BytesJson {
  private static final ByteString START = ByteString.copyFromUtf8("\"");
  private static final ByteString END = ByteString.copyFromUtf8("\"\n");

  private BytesJson() {}

  public static ByteString of(byte[] bytes) {
    return START
        .concat(UnsafeByteOperations.unsafeWrap(Base64.getEncoder().encode(bytes)))
        .concat(END);
  }

  /** How long the JSON for so many bytes is. */
  public static long sizeOf(int bytes) {
    return START.size() + 4L * Math.ceilDiv(bytes, 3) + END.size();
  }

  public static boolean isBytes(ByteString json) {
    return json.size() > END.size()
        && json.byteAt(json.size() - 1) == '\n'
        && json.byteAt(0) == '"';
  }

  /** The bytes, or null if the value is anything else. */
  public static ByteString bytesIn(ByteString json) {
    if (!isBytes(json)) {
      return null;
    }
    byte[] base64 = json.substring(START.size(), json.size() - END.size()).toByteArray();
    try {
      return UnsafeByteOperations.unsafeWrap(Base64.getDecoder().decode(base64));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /** Any value as compact JSON, for a client that takes text. */
  public static ByteString unmarked(ByteString json) {
    return isBytes(json) ? json.substring(0, json.size() - 1) : json;
  }
}
