package io.tenure.host.idempotency;

import io.tenure.flow.Limiter;
import io.tenure.wire.FoundKey;

/** What storage has said about the keys of one call. */
public final class StoredKeys {
  /** Each is null until storage has answered. */
  public FoundKey own;

  public FoundKey rival;
  public FoundKey twin;

  /** How many lookups of the call's old keys are unanswered; -1 until they have been sent. */
  public int oldKeysAwaited = -1;

  public boolean hasUsedOldKey;

  /** How far the tenancy's batches had been applied when storage was asked; -1 if it never was. */
  public long askedAtBatch = -1;

  /** The room that is set aside for the answer, or null. */
  public Limiter.Permit permit;

  public void releasePermit() {
    Limiter.Permit held = permit;
    permit = null;
    if (held != null) {
      held.release();
    }
  }
}
