package io.tenure.store.shard.moves;

import io.tenure.store.export.Exporter;

/**
 * How much memory a shard's outgoing moves and transfers may take.
 *
 * @param bytes the shard's part of what its store allows for all of them
 */
public record CopyLimits(long bytes) {
  /** More than this makes no copy quicker. */
  public static final CopyLimits AMPLE = new CopyLimits(128 << 20);

  /** Only leaders copy, and a store usually leads a third of its shards. */
  public static CopyLimits of(long heapBytes, long shards) {
    return new CopyLimits(Math.clamp(heapBytes / 3 / Math.max(1, shards), 8 << 20, AMPLE.bytes));
  }

  /** For the pieces of all streams together. */
  long unconfirmedBytes() {
    return bytes / 8;
  }

  /** For the commits that moving objects make while their rows are being copied. */
  long commitBytes() {
    return bytes / 4;
  }

  /** For the changes that wait in a transfer. */
  public long changeBytes() {
    return bytes / 2;
  }

  /** Each move may have a page on its way, whatever the others have. */
  long moves() {
    return bytes / Exporter.PAGE_BYTES;
  }
}
