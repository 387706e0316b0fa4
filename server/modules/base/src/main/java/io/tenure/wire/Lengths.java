package io.tenure.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;

/**
 * How long the names and keys in a peer's message may be. Edges and objects are held to much less,
 * so only a forged message gets near these. A host checks a call by the same limits as a shard
 * checks a batch, so that no call can make a host send a batch that is refused.
 */
public final class Lengths {
  /** Up to 4 KiB of UTF-8. A row's key has two bytes for the length of a name. */
  private static final int LONGEST_TEXT_CHARS = 1365;

  /** A map's key has up to 4 KiB, and follows its field's name. */
  private static final int LONGEST_STATE_KEY_BYTES = 8 << 10;

  private static final int LONGEST_NODE_ID_CHARS = 63;

  private Lengths() {}

  /** No node's id is empty. */
  public static boolean fitsNodeId(String id) {
    return !id.isEmpty() && id.length() <= LONGEST_NODE_ID_CHARS;
  }

  /** For an object's "type/name", a method or an idempotency key. */
  public static boolean fits(String text) {
    return text.length() <= LONGEST_TEXT_CHARS;
  }

  /** The same for UTF-8. */
  public static boolean fits(byte[] text, int from, int to) {
    return to - from <= LONGEST_TEXT_CHARS || fits(new String(text, from, to - from, UTF_8));
  }

  /** For a key within an object's state, or a bound of a range of them. */
  public static boolean fits(ByteString stateKey) {
    return fitsStateKey(stateKey.size());
  }

  public static boolean fitsStateKey(int bytes) {
    return bytes <= LONGEST_STATE_KEY_BYTES;
  }
}
