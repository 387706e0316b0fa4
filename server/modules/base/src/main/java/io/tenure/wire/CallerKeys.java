package io.tenure.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.UUID;

/**
 * Gives each caller idempotency keys of its own. The edge replaces a client's key with a hash of
 * the key and the caller, so that one who guesses another's key neither gets that call's result nor
 * can spoil the key beforehand.
 *
 * <p>An edge that asks for no tokens knows no caller, and leaves the key bare. While tokens are
 * turned on or off, one call can come in both forms. So a caller's call is refused if the bare key
 * has been used, and leaves a marker that is the same for all callers. A bare call is refused if it
 * finds that marker. Callers never look for it, so two of them can still use one key.
 *
 * <p>A stored call may have no marker. But a retry usually still has its token, and then the rival
 * is that caller's own key. The token need not be checked, since it can only get its call refused.
 *
 * <p>An operator's key is always bare, so it has no rival. Nor is it a caller's rival, and the
 * record's fingerprint shows whose it is. An opaque key outlasts its record, so an operator's
 * leaves a marker of its own.
 *
 * <p>An HTTP request on a public path may have no scope. It leaves the marker like any caller. Its
 * rival is one form of the key that all such requests share, which a bare HTTP request marks.
 *
 * <p>While the edges' issuer or audience is being changed, one may accept a token that another
 * takes for another system's. So a request without a scope also looks up its <em>twin</em>, the key
 * that it would have had if its token had been judged the other way. A stranger's record counts
 * only for the very same token, so nobody can use up another's key by claiming to be that subject.
 * An opaque key outlasts its record, so such a request also leaves a marker that only its token's
 * holder can name. A twin whose record has gone counts only with that marker.
 *
 * <p>Results are stored under these keys, so every edge and every version must agree on them.
 */
public final class CallerKeys {
  /** No token can have so long a subject. */
  private static final String OPERATOR = "operator".repeat(33);

  private static final String STRANGER = "stranger".repeat(33);

  private static final String TOKEN = "token".repeat(53);

  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(CallerKeys::newDigest);

  private CallerKeys() {}

  /**
   * Stands for the sender of an HTTP request without a scope. A token's holder has the same keys
   * with and without one, so that a retry finds the first attempt. Those without a token share the
   * keys of one path, so that a path which lets anybody write cannot use up those of a webhook.
   */
  public static CallerInfo withoutScope(String subject, String path) {
    return CallerInfo.newBuilder()
        .setKeyOwner(subject.isEmpty() ? STRANGER + path : subject)
        .build();
  }

  /** The same sender, whose request has a token that names this subject, accepted or not. */
  public static CallerInfo withToken(CallerInfo sender, String subject, String path, String token) {
    return sender.toBuilder()
        .setTwinOwner(sender.getKeyOwner().startsWith(STRANGER) ? subject : STRANGER + path)
        .setTokenHash(ByteBuffer.wrap(SHA_256.get().digest(token.getBytes(UTF_8))).getLong())
        .build();
  }

  /** Gives a call, which has its method, the keys for its client's key. */
  public static void assign(Call.Builder call, CallerInfo caller, String key) {
    assign(call.setKey(key), caller);
  }

  /** The same for a call that has the client's key so far. Without tokens there is no subject. */
  public static void assign(Call.Builder call, CallerInfo caller) {
    CallBody asked = call.body();
    if (asked.isBuiltIn() && Methods.isOperators(asked.method())) {
      call.setMarkerKey(operatorsMarker(asked.key()));
    } else if (!caller.getKeyOwner().isEmpty()) {
      assignWithoutScope(call, caller, asked.key());
    } else if (!caller.getSubject().isEmpty()) {
      String key = asked.key();
      call.setKey(scoped(caller.getSubject(), key)).setRivalKey(key).setMarkerKey(asked.marker());
    } else if (asked.isBuiltIn() && asked.method().equals(Methods.WEB_WRITE)) {
      call.setIsRivalTheMarker(true).setMarkerKey(scoped(STRANGER, asked.key()));
    } else if (caller.getUnverifiedSubject().isEmpty()) {
      call.setIsRivalTheMarker(true);
    } else {
      call.setRivalKey(scoped(caller.getUnverifiedSubject(), asked.key()));
    }
  }

  private static void assignWithoutScope(Call.Builder call, CallerInfo caller, String key) {
    boolean isStranger = caller.getKeyOwner().startsWith(STRANGER);
    call.setIsKeyGuessable(isStranger && Keys.timeOf(key) == Keys.NO_TIME)
        .setKey(scoped(caller.getKeyOwner(), key))
        .setRivalKey(scoped(STRANGER, key))
        .setMarkerKey(scoped("", key));
    if (!caller.getTwinOwner().isEmpty()) {
      call.setTwinKey(scoped(caller.getTwinOwner(), key))
          .setUnknownTokenHash(isStranger ? caller.getTokenHash() : 0)
          .setAcceptedTokenHash(isStranger ? 0 : caller.getTokenHash());
    }
  }

  /** The records that use up the markers which this record names. They have no result. */
  public static List<KeyRecord> markersOf(KeyRecord record) {
    if (record.getMarkerKey().isEmpty()) {
      return List.of();
    }
    KeyRecord shared = markerOf(record, record.getMarkerKey());
    return record.getTokenMarkerKey().isEmpty()
        ? List.of(shared)
        : List.of(shared, markerOf(record, record.getTokenMarkerKey()));
  }

  private static KeyRecord markerOf(KeyRecord record, String marker) {
    return record.toBuilder()
        .setKey(marker)
        .clearMarkerKey()
        .clearTokenMarkerKey()
        .setStatus(Status.OK)
        .clearValue()
        .build();
  }

  /**
   * Says that the call's token has used this key, which is the call's own or its twin. It is empty
   * for a call without a twin, and for a UUIDv7.
   */
  public static String tokenMarker(Call call, String key) {
    if (call.getTwinKey().isEmpty() || Keys.timeOf(key) != Keys.NO_TIME) {
      return "";
    }
    // One of the two hashes is zero.
    return scoped(TOKEN + (call.getUnknownTokenHash() | call.getAcceptedTokenHash()), key);
  }

  /** Empty for a UUIDv7, which is refused to everybody once its time has passed. */
  public static String operatorsMarker(String key) {
    return Keys.timeOf(key) == Keys.NO_TIME ? scoped(OPERATOR, key) : "";
  }

  /** A UUIDv7 keeps its time, by which keys expire, and its other 74 bits come from the hash. */
  public static String scoped(String subject, String key) {
    // A key has no spaces, so no other subject and key give the same text.
    byte[] hash = SHA_256.get().digest((key + " " + subject).getBytes(UTF_8));
    long millis = Keys.timeOf(key);
    if (millis == Keys.NO_TIME) {
      return Base64.getUrlEncoder().withoutPadding().encodeToString(hash);
    }
    ByteBuffer bits = ByteBuffer.wrap(hash);
    long timeAndVersion = millis << 16 | 0x7000 | (bits.getShort() & 0xfff);
    long variantAndRest = Long.MIN_VALUE | bits.getLong() >>> 2;
    return new UUID(timeAndVersion, variantAndRest).toString();
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
