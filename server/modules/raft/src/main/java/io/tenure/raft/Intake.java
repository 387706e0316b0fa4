package io.tenure.raft;

import java.util.ArrayDeque;

/**
 * Decides whether a follower may take more entries.
 *
 * <p>It keeps them in memory until they are applied. When the node's followers together hold too
 * much, it lets go of those that are on its disk, and refuses more until that is enough.
 *
 * <p>It also refuses them while it is far behind in applying, which slows the leader down. But a
 * restarted leader learns how much of its log is committed only when a follower has taken all of
 * it. So one that has nothing to apply is not held to that limit.
 *
 * <p>Only the raft loop calls this.
 */
final class Intake implements AutoCloseable {
  private static final long MOST_UNAPPLIED_BYTES = 3 * Proposals.MOST_BYTES;
  private static final long STRETCH_BYTES = 1 << 20;

  private record Stretch(long lastIndex, long bytes) {}

  private final Engine engine;
  private final SharedRoom.Share share;
  private final ArrayDeque<Stretch> unapplied = new ArrayDeque<>();
  private long unappliedBytes;

  /** Taken since the last stretch. */
  private long newBytes;

  private volatile long heldBytes;

  Intake(Engine engine, SharedRoom room) {
    this.engine = engine;
    this.share = room.join(() -> heldBytes);
  }

  /** A leader's entries are counted as {@link Proposals}. */
  void noteWhatIsHeld() {
    heldBytes = engine.raft.leads() ? 0 : engine.raft.heldBytes() + engine.applier.heldBytes();
  }

  /** Returns whether there is room now. */
  boolean makeRoomFor(long bytes) {
    long appliedIndex = engine.lastApplied();
    boolean hasNothingToApply = appliedIndex >= engine.raft.committedIndex();
    while (!unapplied.isEmpty()
        && (hasNothingToApply || unapplied.getFirst().lastIndex <= appliedIndex)) {
      unappliedBytes -= unapplied.removeFirst().bytes;
    }
    return makeRoomInMemoryFor(bytes) && unappliedBytes <= MOST_UNAPPLIED_BYTES;
  }

  /** With 0, it is called a few times a second, so that a stuck group leaves room for others. */
  boolean makeRoomInMemoryFor(long bytes) {
    noteWhatIsHeld();
    if (share.hasRoomFor(bytes)) {
      return true;
    } else if (!engine.raft.leads()) {
      engine.raft.freeMemory();
      engine.applier.freeMemory();
      noteWhatIsHeld();
    }
    return share.hasRoomFor(bytes);
  }

  void taken(long bytes) {
    newBytes += bytes;
    if (newBytes >= STRETCH_BYTES) {
      unapplied.add(new Stretch(engine.raft.log().lastIndex(), newBytes));
      unappliedBytes += newBytes;
      newBytes = 0;
    }
  }

  @Override
  public void close() {
    share.close();
  }
}
