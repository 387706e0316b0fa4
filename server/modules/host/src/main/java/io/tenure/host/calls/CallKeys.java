package io.tenure.host.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.cluster.Context;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Keys;
import io.tenure.wire.TurnKeys;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The idempotency keys of a turn's calls. They follow from the key of whatever started the turn, so
 * that every attempt at it, on any host, uses the same ones. All versions must agree on them.
 *
 * <p>From the fourth format on, the keys behind random ids are <em>chained</em>: each callee gets
 * its own from those of its caller. Work that may have begun before keeps its keys, so that a retry
 * draws the same ids.
 */
final class CallKeys {
  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(CallKeys::newDigest);

  private CallKeys() {}

  /**
   * For a turn that has no key of its own. It carries no time, because such a key expires only
   * after it was used, and so neither a wrong clock nor a long outage can spoil it beforehand.
   */
  static String fresh(Context context) {
    return HexFormat.of().toHexDigits(context.random().nextLong())
        + HexFormat.of().toHexDigits(context.random().nextLong());
  }

  /**
   * The keys under which the first format applied a call. An atomic call is only looked up under
   * them. Calls are counted for each callee and method, so a later attempt that leaves out some
   * call does not give new keys to the rest.
   */
  static TurnKeys ofCall(TurnKeys turn, String caller, String method, long occurrence) {
    return derive(turn, caller, method, occurrence);
  }

  /** The keys of a turn that is called as a part of the one with the given keys. */
  static TurnKeys ofCallee(TurnKeys turn, String caller, ObjectCall call, long occurrence) {
    return derive(
        turn, caller, String.join("\0", "(part)", call.method(), call.callee()), occurrence);
  }

  /** The occurrence counts earlier calls with this callee, method and arguments. */
  static TurnKeys ofIndependentCall(
      TurnKeys turn, String caller, ObjectCall call, long fingerprint, long occurrence) {
    String what = String.join("\0", call.method(), Long.toString(fingerprint), call.callee());
    return derive(turn, caller, what, occurrence);
  }

  /** A digest of all that tells a named call from the others of its transaction. */
  static String nameOf(String caller, ObjectCall call) {
    String parts =
        Stream.of(caller, call.callee(), call.method(), call.name())
            .map(part -> part.length() + ":" + part)
            .collect(Collectors.joining());
    return HexFormat.of().formatHex(sha256(parts), 0, 16);
  }

  /** The name is a {@linkplain #nameOf digest}. The root counts, since two may have one key. */
  static TurnKeys ofNamedCall(TurnKeys turn, String root, String name) {
    return derive(turn, root, "(named)\0" + name, 0);
  }

  /** Another attempt at the turn may have had the rival key, and made the call under that. */
  private static TurnKeys derive(TurnKeys turn, String caller, String what, long occurrence) {
    return TurnKeys.newBuilder()
        .setKey(derive(turn.getKey(), caller, what, occurrence))
        .setRivalKey(derive(turn.getRivalKey(), caller, what, occurrence))
        .setMarkerKey(derive(turn.getMarkerKey(), caller, what, occurrence))
        .build();
  }

  private static String derive(String turnKey, String caller, String what, long occurrence) {
    if (turnKey.isEmpty()) {
      return "";
    }
    byte[] hash = sha256(String.join("\0", what, Long.toString(occurrence), turnKey, caller));
    long millis = Keys.timeOf(turnKey);
    ByteBuffer bits = ByteBuffer.wrap(hash);
    return millis == Keys.NO_TIME
        ? HexFormat.of().formatHex(hash, 0, 16)
        : uuid7(millis, bits.getLong(), bits.getLong());
  }

  private static String uuid7(long millis, long someBits, long moreBits) {
    return new UUID(millis << 16 | 0x7000 | (someBits & 0xfff), Long.MIN_VALUE | moreBits >>> 2)
        .toString();
  }

  private static byte[] sha256(String text) {
    return DIGEST.get().digest(text.getBytes(UTF_8));
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }
}
