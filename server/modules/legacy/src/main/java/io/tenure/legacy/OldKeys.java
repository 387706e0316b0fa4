package io.tenure.legacy;

import io.tenure.wire.Call;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.KeySpellings;
import io.tenure.wire.KeySurvey;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.Methods;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a host knows of the idempotency keys that the first format may have left with one object. A
 * retry would not find two kinds of them:
 *
 * <ul>
 *   <li>A key was stored as it was sent, so the retry may be in another spelling.
 *   <li>d105f5d5 stored only a hash of a key and its token's subject, and the retry may have no
 *       token.
 * </ul>
 *
 * <p>Hashes cannot be rewritten, so a call that may be such a retry is refused. The first format
 * spelled out the mark of each opaque key, so one survey of the object's marks shows whether there
 * can be any. Its UUIDv7 keys matter only until they expire. Once neither is left, the object's
 * lease says so, and no call is checked again.
 */
public final class OldKeys {
  private static final OldKeys NONE = new OldKeys(Lease.getDefaultInstance());

  /** What {@link CallerKeys#scoped} makes of an opaque key: 256 bits in base64url. */
  private static final Pattern CALLERS_HASH = Pattern.compile("[\\w-]{42}[AEIMQUYcgkosw048]");

  /** Null until all of the object's marks have been surveyed. */
  private KeySurvey survey;

  private boolean isSurveyBegun;

  /** No old UUIDv7 has a later time. It is 0 if there is none. */
  private long newestMillis;

  private OldKeys(Lease lease) {
    survey = lease.getHasOpaqueKeys() ? null : KeySurvey.getDefaultInstance();
    newestMillis = lease.getNewestKeyMillis();
  }

  /** Null if the lease says that there are none. */
  public static OldKeys of(Lease lease) {
    if (lease.getHasNoOldKeys()) {
      return null;
    }
    return lease.getHasOpaqueKeys() || lease.getNewestKeyMillis() > 0 ? new OldKeys(lease) : NONE;
  }

  /** Whether the key of a spelled-out mark may be a hash of a client's key and its caller. */
  public static boolean mayBeCallersHash(String key) {
    return CALLERS_HASH.matcher(key).matches();
  }

  /** Whether the key is a client's own, for a kind of call that the first format had. */
  public static boolean mayHoldKeyOf(Call call) {
    return !call.getEdgeKey() && !call.hasOrigin() && !call.getMethod().equals(Methods.WEB_WRITE);
  }

  public boolean areRuledOut() {
    return survey != null && !hasOldMarks() && newestMillis == 0;
  }

  /** A UUIDv7 from before the horizon is refused for its age, in any spelling. */
  public void forgetBefore(long horizonMillis) {
    if (newestMillis != 0 && newestMillis < horizonMillis) {
      newestMillis = 0;
    }
  }

  public boolean isSurveyed() {
    return survey != null;
  }

  /** Returns true only the first time. */
  public boolean beginSurvey() {
    boolean isFirst = !isSurveyBegun;
    isSurveyBegun = true;
    return isFirst;
  }

  public void surveyed(KeySurvey whole) {
    survey = whole;
  }

  /** Nothing links an opaque key to its hash, and the hash's mark stays for good. */
  public boolean hidesOpaqueKeyOf(Call call) {
    return survey.getHasCallersHashes()
        && lacksCaller(call)
        && Keys.timeOf(KeySpellings.usual(call.getKey())) == Keys.NO_TIME;
  }

  /**
   * The time at which the same call may be stored under the hash of its UUIDv7, or {@link
   * Keys#NO_TIME}. Such a record looks like any other, so it counts only in a cluster that has come
   * straight from the first format.
   */
  public long timeOfHiddenUuid(Call call, int upgradedFrom) {
    long millis = Keys.timeOf(KeySpellings.usual(call.getKey()));
    return upgradedFrom == EarlierFormats.FIRST && lacksCaller(call) && millis <= newestMillis
        ? millis
        : Keys.NO_TIME;
  }

  /** The keys that the call may have had in its other spellings, with and without tokens. */
  public List<String> otherFormsOf(Call call) {
    String sent = KeySpellings.sentIn(call);
    String usual = KeySpellings.usual(sent);
    String capitals = usual.toUpperCase(Locale.ROOT);
    return Stream.of(capitals, quoted(usual), quoted(capitals))
        .distinct()
        .filter(it -> KeySpellings.usual(it).equals(usual) && !it.equals(usual) && !it.equals(sent))
        .filter(
            it -> Keys.timeOf(it) == Keys.NO_TIME ? hasOldMarks() : Keys.timeOf(it) <= newestMillis)
        .flatMap(it -> formsOf(call, it))
        .toList();
  }

  private boolean hasOldMarks() {
    return survey.getHasCallersHashes() || survey.getHasUnusualSpellings();
  }

  private static Stream<String> formsOf(Call call, String spelling) {
    Call.Builder keys = Call.newBuilder().setMethod(call.getMethod());
    CallerKeys.assign(keys, call.getCaller(), spelling);
    return Stream.of(keys.getKey(), keys.getRivalKey()).filter(it -> !it.isEmpty());
  }

  private static boolean lacksCaller(Call call) {
    return call.getCaller().getSubject().isEmpty() && !Methods.isOperators(call.getMethod());
  }

  private static String quoted(String key) {
    return '"' + key.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
