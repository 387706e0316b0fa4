package io.tenure.host.idempotency;

import io.tenure.wire.KeyRecord;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * The idempotency records of a tenancy's last moments: those that storage may not have yet, and for
 * a little longer, so that keys which arrive slightly out of order need no lookup.
 */
public final class RecentKeys {
  private static final long KEEP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_BYTES = 16 << 20;
  private static final int OVERHEAD_BYTES = 200;

  private record Id(KeyCheck owner, String key) {}

  private record Recent(KeyRecord record, long keyMillis, long batch, long sinceNanos) {}

  private final LinkedHashMap<Id, Recent> recent = new LinkedHashMap<>();
  private long bytes;

  public long bytes() {
    return bytes;
  }

  /** Returns null if the key is not among them. */
  KeyRecord find(KeyCheck owner, String key) {
    Recent found = recent.get(new Id(owner, key));
    return found == null ? null : found.record();
  }

  public void add(KeyCheck owner, KeyRecord record, long keyMillis, long batch, long nowNanos) {
    owner.recorded(keyMillis, record.getValue().size());
    Recent replaced =
        recent.putLast(
            new Id(owner, record.getKey()), new Recent(record, keyMillis, batch, nowNanos));
    if (replaced != null) {
      bytes -= bytesOf(replaced.record());
    }
    bytes += bytesOf(record);
  }

  public void forgetOld(long lastAppliedBatch, long nowNanos) {
    while (!recent.isEmpty()) {
      Recent oldest = recent.firstEntry().getValue();
      if (oldest.batch() > lastAppliedBatch
          || (nowNanos - oldest.sinceNanos() < KEEP_NANOS && bytes < MAX_BYTES)) {
        return;
      }
      recent.pollFirstEntry().getKey().owner().forgotten(oldest.keyMillis(), oldest.batch());
      bytes -= bytesOf(oldest.record());
    }
  }

  private static long bytesOf(KeyRecord record) {
    return (long) record.getValue().size()
        + record.getCallLog().getSerializedSize()
        + OVERHEAD_BYTES;
  }
}
