package io.tenure.edge.routing;

import io.micrometer.core.instrument.Counter;
import io.tenure.edge.Invocation;
import io.tenure.loop.Loop;
import io.tenure.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets identical reads share one call, so that a crowd costs the owner little more than one reader.
 *
 * <p>The call is begun after all of its readers came. One that is already out may have run before a
 * write that a newcomer knows of, so newcomers gather behind it for the next. A lone read never
 * waits.
 */
public final class SharedReads {
  /** The longest that a read waits for company. */
  private static final long GATHER_NANOS = Duration.ofMillis(5).toNanos();

  private static final int SLOTS = 1024;

  private final Loop loop;
  private final Counter saved;

  /** The latest read of each kind that is out. One that loses its slot gets no more company. */
  private final PendingCall[] latest = new PendingCall[SLOTS];

  private final long[] begunNanos = new long[SLOTS];

  /** So that a read of another kind need not be fetched from memory to tell that. */
  private final int[] hashes = new int[SLOTS];

  SharedReads(Loop loop, Counter saved) {
    this.loop = loop;
    this.saved = saved;
  }

  /** Returns the read behind which this one gathers, or null if it has been sent. */
  public PendingCall add(PendingCall read) {
    int hash = hashOf(read.invocation);
    int slot = hash & (SLOTS - 1);
    PendingCall out = hashes[slot] == hash ? latest[slot] : null;
    if (out == null || !out.invocation.equals(read.invocation)) {
      begin(hash, read, List.of());
      return null;
    }
    if (out.latecomers == null) {
      out.latecomers = new ArrayList<>();
      long waitNanos = begunNanos[slot] + GATHER_NANOS - loop.nanoTime();
      loop.after(Math.max(0, waitNanos), () -> release(out));
    }
    out.latecomers.add(read);
    return out;
  }

  /** Those who have gathered behind this call wait no longer. Every read must end with this. */
  public void release(PendingCall out) {
    List<PendingCall> readers = out.latecomers;
    forget(out);
    if (readers != null) {
      readers.removeIf(PendingCall::isFinished);
      if (!readers.isEmpty()) {
        saved.increment(readers.size() - 1);
        begin(hashOf(out.invocation), readers.getFirst(), readers.subList(1, readers.size()));
      }
    }
  }

  /** Those who have gathered behind this call are never sent from here. */
  public void forget(PendingCall out) {
    if (out.readSlot >= 0) {
      out.latecomers = null;
      if (out.equals(latest[out.readSlot])) {
        latest[out.readSlot] = null;
      }
    }
  }

  private void begin(int hash, PendingCall read, List<PendingCall> others) {
    int slot = hash & (SLOTS - 1);
    hashes[slot] = hash;
    read.readSlot = (short) slot;
    latest[slot] = read;
    begunNanos[slot] = loop.passNanos();
    read.sendFor(others);
  }

  private static int hashOf(Invocation read) {
    return (int) Hashes.mix(31L * read.body().hashCode() + read.caller().getSubject().hashCode());
  }
}
