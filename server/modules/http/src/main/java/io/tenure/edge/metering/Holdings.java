package io.tenure.edge.metering;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tenure.flow.ByteBudget;
import io.tenure.flow.Limiter;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Bounds what one loop's connections hold together: requests that are half read, and answers and
 * events that are not yet sent. When it is too much, those that dawdle go first, and then the one
 * that grew. Giving up on the oldest instead would waste the uploads that are nearest their end.
 */
public final class Holdings {
  /** An ordinary request that came in two packets is never the one to go. */
  static final int SMALL_BYTES = 8 << 10;

  private static final long DAWDLING_NANOS = Duration.ofSeconds(2).toNanos();

  /** Time for the largest upload at the slowest pace that counts as on schedule. */
  private static final long LONGEST_FAVOUR_NANOS = Duration.ofMinutes(5).toNanos();

  /** Large work that is lost if any of its holders is shed. */
  public interface Job {
    Job NONE = () -> false;

    /** Whether it is under way and, at its pace so far, ends in good time. */
    boolean isOnSchedule();
  }

  public interface Holder {
    /** Lets go of all that it holds. */
    void shed();

    /** What it holds merely by being open, which does not count toward {@link #SMALL_BYTES}. */
    default int baseBytes() {
      return 0;
    }

    /** Whether it waits for the node to answer a request that the node has admitted. */
    default boolean awaitsAnswer() {
      return false;
    }

    default Job job() {
      return Job.NONE;
    }
  }

  /** A larger value is shared by the connections that send it, instead of copied for each. */
  public static final int COPIED_BYTES = 16 << 10;

  private record Held(long bytes, long sinceNanos) {}

  private static final class SharedValue {
    final ByteBuf buffer;
    int borrowers;

    SharedValue(ByteBuf buffer) {
      this.buffer = buffer;
    }
  }

  public final BacklogQueue backlogs = new BacklogQueue();

  private final Limiter limiter;
  private final IdentityHashMap<ByteString, SharedValue> sharedValues = new IdentityHashMap<>();
  private final LongSupplier nanoTime;
  private final SequencedMap<Holder, Held> holders = new LinkedHashMap<>();
  private long shedCount;

  /**
   * The one large job that may take its time. Without one, two such jobs could evict each other for
   * ever. With more, one client could keep all the room.
   */
  private Job favoured = Job.NONE;

  private long favouredSinceNanos;

  /** Closing one connection runs callbacks, which must not go on to shed the next. */
  private boolean isShedding;

  public Holdings(ByteBudget budget, LongSupplier nanoTime) {
    this.limiter = budget.newLimiter();
    this.nanoTime = nanoTime;
  }

  public long bytes() {
    return limiter.bytes();
  }

  public long bytesOf(Holder holder) {
    Held held = holders.get(holder);
    return held == null ? 0 : held.bytes();
  }

  public boolean isHalfFull() {
    return limiter.isHalfFull();
  }

  public boolean hasRoomFor(long itemBytes) {
    return limiter.hasRoomFor(itemBytes);
  }

  public long shedCount() {
    return shedCount;
  }

  /** Counts all that the holder has now, and sheds it or others if that is too much. */
  public void hold(Holder holder, long heldBytes) {
    count(holder, heldBytes);
    if (!makeRoomFor(holder, 0) && !isSmall(holder) && !isShedding) {
      shed(holder);
    }
  }

  /** As {@link #hold}, but it sheds nobody. */
  void count(Holder holder, long heldBytes) {
    Held before = holders.getOrDefault(holder, new Held(0, nanoTime.getAsLong()));
    holders.put(holder, new Held(heldBytes, before.sinceNanos()));
    limiter.addBytes(heldBytes - before.bytes());
  }

  /** Counts bytes that shedding cannot free, or with a negative number gives them back. */
  public void addUnowned(long changeBytes) {
    limiter.addBytes(changeBytes);
  }

  /** From now on the holder counts as the youngest. */
  void renew(Holder holder) {
    Held held = holders.remove(holder);
    if (held != null) {
      holders.put(holder, new Held(held.bytes(), nanoTime.getAsLong()));
    }
  }

  long nanoTime() {
    return nanoTime.getAsLong();
  }

  /** Whether its job may take its time. The first to ask while on schedule keeps that right. */
  public boolean spares(Holder holder) {
    Job job = holder.job();
    if (!job.equals(favoured) && !isSpared(favoured) && holders.containsKey(holder)) {
      favoured = job;
      favouredSinceNanos = nanoTime();
    }
    return isSpared(job);
  }

  private boolean isSpared(Job job) {
    return job.equals(favoured)
        && job.isOnSchedule()
        && nanoTime() - favouredSinceNanos < LONGEST_FAVOUR_NANOS;
  }

  /** After the dawdlers, other large jobs give way to the spared one, the youngest first. */
  boolean makeRoomFor(Holder holder, long itemBytes) {
    while (!makeRoomFor(itemBytes)) {
      Optional<Holder> rival =
          isShedding || !isSpared(holder.job())
              ? Optional.empty()
              : holders.reversed().keySet().stream().filter(this::isRival).findFirst();
      if (rival.isEmpty()) {
        return false;
      }
      shed(rival.get());
    }
    return true;
  }

  private boolean isRival(Holder holder) {
    return !holder.job().equals(favoured) && holder.job().isOnSchedule() && !isSmall(holder);
  }

  /** Sheds as many dawdlers as it takes. Returns false if there is still no room. */
  public boolean makeRoomFor(long itemBytes) {
    while (!limiter.hasRoomFor(itemBytes)
        && !isShedding
        && !holders.isEmpty()
        && isDawdling(holders.firstEntry())) {
      Holder oldest = holders.firstEntry().getKey();
      if ((isSmall(oldest) && oldest.awaitsAnswer()) || spares(oldest)) {
        renew(oldest);
      } else {
        shed(oldest);
      }
    }
    return limiter.hasRoomFor(itemBytes);
  }

  /**
   * Returns a buffer from which one connection can send the value, or null if there is no room.
   * However many connections send one value at a time, it is copied and counted once.
   */
  ByteBuf borrow(ByteString value, ByteBufAllocator allocator) {
    SharedValue shared = sharedValues.get(value);
    if (shared == null) {
      if (!makeRoomFor(value.size())) {
        return null;
      }
      shared =
          new SharedValue(
              allocator.ioBuffer(value.size()).writeBytes(value.asReadOnlyByteBuffer()));
      sharedValues.put(value, shared);
      limiter.addBytes(value.size());
    }
    shared.borrowers++;
    return shared.buffer.retainedDuplicate();
  }

  /** A connection has sent the value, or never will. */
  void giveBack(ByteString value) {
    SharedValue shared = sharedValues.get(value);
    if (--shared.borrowers == 0) {
      sharedValues.remove(value).buffer.release();
      limiter.addBytes(-value.size());
    }
  }

  public void release(Holder holder) {
    Held held = holders.remove(holder);
    limiter.addBytes(held == null ? 0 : -held.bytes());
  }

  private boolean isSmall(Holder holder) {
    Held held = holders.get(holder);
    return held == null || held.bytes() - holder.baseBytes() <= SMALL_BYTES;
  }

  private boolean isDawdling(Map.Entry<Holder, Held> holder) {
    return nanoTime.getAsLong() - holder.getValue().sinceNanos() > DAWDLING_NANOS;
  }

  private void shed(Holder holder) {
    shedCount++;
    release(holder);
    isShedding = true;
    try {
      holder.shed();
    } finally {
      isShedding = false;
    }
  }
}
