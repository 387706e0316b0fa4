package io.tenure.host.idempotency;

import io.tenure.runtime.ObjectType;
import io.tenure.wire.Call;
import io.tenure.wire.CallLog;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import java.util.UUID;

/** The part of a request that holds its idempotency key, and what storage has said of that. */
public abstract class KeyedRequest {
  public final Call call;

  /** Null unless a client has written its key in quotes or in capitals. */
  public final UsualSpelling usualSpelling;

  /** Null unless the key is a UUIDv7 in small letters. */
  final UUID packedKey;

  private volatile boolean hasRandomId;
  private volatile String standInKey;

  /** Null until it is needed. */
  private volatile Long sender;

  private StoredKeys storedKeys;
  private KeyRecord earlierAttempt = KeyRecord.getDefaultInstance();

  protected KeyedRequest(Call call) {
    this.call = call;
    this.packedKey = Keys.packed(call.body().text(), call.body().keyAt());
    this.usualSpelling = UsualSpelling.of(call, packedKey != null);
  }

  protected final long timeOfKey() {
    return packedKey != null
        ? packedKey.getMostSignificantBits() >>> Short.SIZE
        : Keys.timeOf(call.getKey());
  }

  /** Whether the key is looked up and the outcome recorded. */
  public abstract boolean isKeyed();

  /** The time that the key carries, or {@link Keys#NO_TIME}. */
  public abstract long keyMillis();

  /** The type that is to run the call. */
  public abstract ObjectType type();

  /** Its answer may hold an id that was drawn for this call alone. Any thread may say so. */
  public void noteRandomId() {
    hasRandomId = true;
  }

  /** Its ids, and the keys of its calls, are to follow from this key instead of its own. */
  public void deriveKeysFrom(String key) {
    standInKey = key;
  }

  /**
   * Tells the senders of one guessable key apart, so that each draws ids of its own. A turn that is
   * half done keeps that of its first attempt. It is 0 if the ids follow from the key alone.
   */
  public long senderFingerprint() {
    if (!call.getIsKeyGuessable() || standInKey != null) {
      return 0;
    } else if (hasEarlierAttempt()) {
      return earlierAttempt.getSenderFingerprint();
    }
    Long known = sender;
    known = known != null ? known : StrangersKeys.senderOf(call);
    sender = known;
    return known;
  }

  /** Its ids are to follow from its key alone, as they do on a host of the fifth format. */
  public void forgetSender() {
    sender = 0L;
  }

  /** Null unless its ids and the keys of its calls follow from another key than its own. */
  public String standInKey() {
    return standInKey;
  }

  public boolean hasRandomId() {
    return hasRandomId;
  }

  public abstract long queuedNanos();

  public abstract boolean isAnswered();

  /** Whether it comes from an object, or this attempt or an earlier one has called any. */
  public abstract boolean involvesOthers();

  /** Whether this attempt or an earlier one has made a call that cannot be rolled back. */
  public abstract boolean mayHaveChangedOthers();

  /** Whether the calls of this attempt, or else those of an earlier one, have had chained keys. */
  public abstract boolean hasUsedChainedKeys();

  /** Whether the ids of this attempt, or else of an earlier one, have had the new secret. */
  public abstract boolean hasUsedNewIds();

  /** False if a release without named calls may have begun its turn. */
  public abstract boolean hasNamedKeys();

  /** Null unless the key has had to be looked up. */
  public StoredKeys storedKeys() {
    return storedKeys;
  }

  public StoredKeys beginLookup() {
    storedKeys = storedKeys != null ? storedKeys : new StoredKeys();
    return storedKeys;
  }

  public void releaseLookupPermit() {
    if (storedKeys != null) {
      storedKeys.releasePermit();
    }
  }

  /** What unfinished attempts under its key have noted of their plain calls. It is mostly empty. */
  public KeyRecord earlierAttempt() {
    return earlierAttempt;
  }

  @SuppressWarnings("ReferenceEquality")
  protected final boolean hasEarlierAttempt() {
    return earlierAttempt != KeyRecord.getDefaultInstance();
  }

  /** The log goes into each further record that leaves the key free. */
  public void noteCallLog(CallLog log) {
    earlierAttempt = earlierAttempt.toBuilder().setCallLog(log).build();
  }

  /** The call is to run, although its key or its rival key has this record. */
  public void takeOver(KeyRecord earlier) {
    boolean hasLaterLog =
        earlier.getCallLog().getRevision() > earlierAttempt.getCallLog().getRevision();
    if (hasLaterLog && Fingerprints.match(earlier, this)) {
      noteCallLog(earlier.getCallLog());
    }
    if (earlier.getMayHaveChangedOthers()) {
      earlierAttempt =
          earlierAttempt.toBuilder()
              .setMayHaveChangedOthers(true)
              .setHasChainedKeys(earlier.getHasChainedKeys())
              .setHasNamedKeys(earlier.getHasNamedKeys())
              .setHasNewIds(earlier.getHasNewIds())
              .setSenderFingerprint(earlier.getSenderFingerprint())
              .build();
    }
  }
}
