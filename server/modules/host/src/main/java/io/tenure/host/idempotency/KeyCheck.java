package io.tenure.host.idempotency;

import com.google.protobuf.ByteString;
import io.tenure.host.idempotency.legacy.SharedKeys;
import io.tenure.legacy.OldKeys;
import io.tenure.wire.Call;
import io.tenure.wire.EarlierHome;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.List;

/**
 * Decides whether one object has seen a key before, if possible without asking storage.
 *
 * <p>A key is either among the {@link RecentKeys}, or only in storage, or new. Of each kind, this
 * knows the latest time that any carries. So a key with a later time, which is nearly every key, is
 * certainly new.
 */
public final class KeyCheck {
  private static final long EARLIER_HOME_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** The first result is not shown, since it may be another caller's. */
  private static final FoundKey RIVAL_WAS_USED =
      FoundKey.newBuilder()
          .setRecord(
              KeyRecord.newBuilder()
                  .setStatus(Status.KEY_EXPIRED)
                  .setValue(
                      ByteString.copyFromUtf8(
                          "the idempotency key was used before tokens were turned on or off,"
                              + " before an upgrade, or at an edge with other rules for tokens, and its"
                              + " result cannot be shown")))
          .build();

  private final List<EarlierHome> earlierHomes;
  private long newestStoredMillis;
  private long newestRecentMillis = Keys.NO_TIME;

  /** Whether any of its records here has named a marker. */
  private boolean hasRecordedMarkers;

  private boolean hasStoredOpaqueKeys;
  private long lastForgottenBatch;
  private int largestResultBytes;
  private OldKeys oldKeys;

  public KeyCheck(Lease lease) {
    this.earlierHomes = lease.getEarlierHomesList();
    this.newestStoredMillis = lease.getNewestKeyMillis();
    this.hasStoredOpaqueKeys = lease.getHasOpaqueKeys();
    this.largestResultBytes = lease.getLargestResultBytes();
    this.oldKeys = OldKeys.of(lease);
  }

  /** Null once the object's lease says, or a commit is about to make it say, that it has none. */
  public OldKeys oldKeys() {
    return oldKeys;
  }

  public void forgetOldKeys() {
    oldKeys = null;
  }

  /** Reads both its ends, to bring it into the processor's cache. The sum means nothing. */
  public int touch() {
    return (int) newestStoredMillis + (oldKeys == null ? 0 : 1);
  }

  /** The most that a lookup may bring, unless that is tiny. */
  public int largestResultBytes() {
    return largestResultBytes;
  }

  /**
   * Whether the call's key is later than all that this object has had, and not too old. All forms
   * of a key carry the same time, so none of them can have been used.
   */
  public boolean isCertainlyNew(KeyedRequest request, long oldestFreshMillis) {
    long millis = request.keyMillis();
    return !mayBeStored(request)
        && millis > newestRecentMillis
        && millis >= oldestFreshMillis
        && oldKeys == null;
  }

  /** False if storage cannot have the call's key in any form. */
  public boolean mayBeStored(KeyedRequest request) {
    return request.keyMillis() == Keys.NO_TIME || request.keyMillis() <= newestStoredMillis;
  }

  /** Returns null if storage has to be asked, or has been and has not answered yet. */
  public FoundKey check(KeyedRequest request, RecentKeys recent, long horizonMillis) {
    FoundKey own = checkSpellings(request, recent, horizonMillis);
    String twinKey = request.call.getTwinKey();
    if (own == null || twinKey.isEmpty() || isAnswerTo(request, own)) {
      return own;
    }
    FoundKey stored = request.storedKeys() == null ? null : request.storedKeys().twin;
    FoundKey twin = checkKey(request, twinKey, request.keyMillis(), stored, recent, horizonMillis);
    if (twin == null) {
      return null;
    }
    boolean wasUsed =
        twin.hasRecord()
            ? StrangersKeys.isOfEarlierAttempt(twin.getRecord(), request.call)
            : twin.getExpired() && request.keyMillis() == Keys.NO_TIME;
    return wasUsed ? RIVAL_WAS_USED : own;
  }

  private FoundKey checkSpellings(KeyedRequest request, RecentKeys recent, long horizonMillis) {
    StoredKeys stored = request.storedKeys();
    FoundKey asSent =
        checkSpelling(
            request,
            request.call,
            request.keyMillis(),
            stored == null ? null : stored.own,
            stored == null ? null : stored.rival,
            recent,
            horizonMillis);
    UsualSpelling usual = request.usualSpelling;
    if (usual == null || asSent == null) {
      return asSent;
    }
    FoundKey asUsual =
        checkSpelling(
            request,
            usual.keys,
            usual.keyMillis,
            usual.found,
            usual.foundRival,
            recent,
            horizonMillis);
    if (asUsual == null) {
      return null;
    }
    request.takeOver(asSent.getRecord());
    return KeyLookup.decisiveOf(asSent, asUsual);
  }

  private FoundKey checkSpelling(
      KeyedRequest request,
      Call keys,
      long millis,
      FoundKey stored,
      FoundKey storedRival,
      RecentKeys recent,
      long horizonMillis) {
    FoundKey own = checkKey(request, keys.getKey(), millis, stored, recent, horizonMillis);
    if (own == null || !keys.hasRivalKey() || isAnswerTo(request, own)) {
      return own;
    }
    // Deriving a marker takes a SHA-256, and only a call with a token leaves one.
    FoundKey rival =
        keys.getIsRivalTheMarker() && !hasRecordedMarkers
            ? checkStored(request, millis, storedRival, horizonMillis)
            : checkKey(request, keys.getRivalKey(), millis, storedRival, recent, horizonMillis);
    if (rival == null) {
      return null;
    }
    request.takeOver(rival.getRecord());
    if (SharedKeys.isOfHalfDoneTurn(rival.getRecord(), request.call)
        && Fingerprints.match(rival.getRecord(), request)) {
      request.deriveKeysFrom(keys.getRivalKey());
    }
    boolean wasUsed = rival.hasRecord() ? isUsedByAClient(rival.getRecord()) : rival.getExpired();
    return wasUsed ? RIVAL_WAS_USED : own;
  }

  private static boolean isUsedByAClient(KeyRecord record) {
    return !Keys.leavesKeyFree(record.getStatus())
        && !Fingerprints.isOperators(record.getFingerprint());
  }

  private FoundKey checkKey(
      KeyedRequest request,
      String key,
      long millis,
      FoundKey stored,
      RecentKeys recent,
      long horizonMillis) {
    KeyRecord record = millis > newestRecentMillis ? null : recent.find(this, key);
    return record != null
        ? FoundKey.newBuilder().setRecord(record).build()
        : checkStored(request, millis, stored, horizonMillis);
  }

  /** For a key that is not among the recent ones. */
  private FoundKey checkStored(
      KeyedRequest request, long millis, FoundKey stored, long horizonMillis) {
    if (millis != Keys.NO_TIME && millis < horizonMillis) {
      return FoundKey.newBuilder().setExpired(true).build();
    }
    if (millis == Keys.NO_TIME ? !hasStoredOpaqueKeys : millis > newestStoredMillis) {
      return FoundKey.getDefaultInstance();
    }
    return hasFreshLookup(request) ? stored : null;
  }

  /**
   * Whether what is known of the key answers the call, which then must not run.
   *
   * <p>A malformed call does not use up its key. But a host with another jar may find it well
   * formed, so its refusal is recorded if it came from a socket. That record answers only a resend
   * which would otherwise apply after the socket's later calls. Any other call replaces it. The
   * same goes for a turn that could not finish just then.
   */
  public static boolean isAnswerTo(KeyedRequest request, FoundKey seen) {
    if (!seen.hasRecord()) {
      return seen.getExpired();
    }
    if (seen.getRecord().hasAnsweredStatus()) {
      return StrangersKeys.isOfCopy(seen.getRecord(), request.call);
    }
    if (CallRecords.isHeldByAnotherCall(request, seen.getRecord())) {
      return true;
    }
    if (CallRecords.givesWayTo(request, seen.getRecord())) {
      return false;
    }
    return !Keys.leavesKeyFree(seen.getRecord().getStatus())
        || seen.getRecord().getStatus() == Status.CYCLE
        || request.call.getOrder().getMayBeOvertaken();
  }

  /** The other shards that may have the result of a key with this time. */
  public List<EarlierHome> earlierHomesOf(long keyMillis, int presentShard) {
    return keyMillis == Keys.NO_TIME || earlierHomes.isEmpty()
        ? List.of()
        : earlierHomes.stream()
            .filter(it -> it.getShard() != presentShard && keyMillis <= it.getNewestKeyMillis())
            .filter(it -> keyMillis < it.getGapFromMillis() || keyMillis >= it.getGapToMillis())
            .toList();
  }

  public boolean hasEarlierHomes() {
    return !earlierHomes.isEmpty();
  }

  /**
   * Whether the call has held up the calls behind it for too long, over a shard they do not need.
   */
  public boolean isStuckAtEarlierHome(KeyedRequest request, int presentShard, long nowNanos) {
    UsualSpelling usual = request.usualSpelling;
    long keyMillis = usual == null ? request.keyMillis() : usual.keyMillis;
    return askedAtBatch(request) >= 0
        && KeyLookup.isUnanswered(request)
        && nowNanos - request.queuedNanos() > EARLIER_HOME_PATIENCE_NANOS
        && !earlierHomesOf(keyMillis, presentShard).isEmpty();
  }

  /** A lookup is stale once we have forgotten a key that storage may not have had at the time. */
  public boolean hasFreshLookup(KeyedRequest request) {
    return askedAtBatch(request) >= lastForgottenBatch;
  }

  private static long askedAtBatch(KeyedRequest request) {
    return request.storedKeys() == null ? -1 : request.storedKeys().askedAtBatch;
  }

  void recorded(long millis, int resultBytes, boolean namesMarker) {
    hasRecordedMarkers |= namesMarker;
    largestResultBytes = Math.max(largestResultBytes, resultBytes);
    newestRecentMillis = Math.max(newestRecentMillis, millis);
  }

  void forgotten(long millis, long batch) {
    hasStoredOpaqueKeys |= millis == Keys.NO_TIME;
    newestStoredMillis = Math.max(newestStoredMillis, millis);
    lastForgottenBatch = batch;
  }
}
