package io.tenure.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.tenure.loop.Beat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * The way to one peer for one {@link TrafficClass}: a bounded queue, and whichever such connection
 * to that peer is newest. Whenever a message may have been dropped, the receivers at both ends hear
 * that the link was lost.
 */
final class Link {
  static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final int TRIM_EVERY_BYTES = 1 << 20;
  private static final int WRITE_BYTES = 256 << 10;
  private static final long REDIAL_MILLIS = 200;
  private static final long LONGEST_BEAT_NANOS = 1 << 19;

  private record Queued(Frame frame, long sentNanos) {}

  private final Transport transport;
  private final String peer;
  private final TrafficClass trafficClass;
  private final EventLoop loop;
  private final Queue<Queued> urgent = new MpscUnboundedArrayQueue<>(128);
  private final Queue<Queued> ordinary = new MpscUnboundedArrayQueue<>(128);
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final AtomicBoolean overflowed = new AtomicBoolean();

  private Connection connection;
  private boolean dialling;
  private boolean wasLost;

  /** The last connection ended amid farewells, so the peer may believe that all is well. */
  private boolean wasParting;

  private long delayNanos;
  private long restUntilNanos = System.nanoTime();

  Link(Transport transport, String peer, TrafficClass trafficClass, EventLoop loop) {
    this.trafficClass = trafficClass;
    this.transport = transport;
    this.peer = peer;
    this.loop = loop;
  }

  long queuedBytes() {
    return queuedBytes.get();
  }

  boolean isConnected() {
    return connection != null && !connection.isParting();
  }

  boolean isHostInUse() {
    return connection != null && connection.isHostInUse();
  }

  /** Any thread may call this. */
  void send(Frame frame) {
    if (queuedBytes.get() > MAX_QUEUED_BYTES) {
      if (overflowed.compareAndSet(false, true)) {
        loop.execute(this::reset);
      }
      return;
    }
    long afterBytes = queuedBytes.addAndGet(frame.size());
    (Traffic.isUrgent(frame.message()) ? urgent : ordinary)
        .add(new Queued(frame, System.nanoTime()));
    if (afterBytes / TRIM_EVERY_BYTES != (afterBytes - frame.size()) / TRIM_EVERY_BYTES) {
      loop.execute(transport::trimLinks);
    }
    if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      loop.execute(this::scheduledDrain);
    }
  }

  private void scheduledDrain() {
    drainScheduled.set(false);
    drain();
  }

  void drain() {
    if (connection == null) {
      if (!isEmpty()) {
        dial();
      }
      return;
    }
    while (isConnected() && connection.channel().isWritable() && !isEmpty()) {
      long nowNanos = System.nanoTime();
      long dueNanos = nowNanos - delayNanos;
      long ordinaryNanos = Math.max(waitNanos(ordinary, dueNanos), restUntilNanos - nowNanos);
      if (ordinaryNanos > 0 && !ordinary.isEmpty()) {
        ordinaryNanos = beatFrom(nowNanos + ordinaryNanos) - nowNanos;
      }
      long waitNanos = Math.min(waitNanos(urgent, dueNanos), ordinaryNanos);
      if (waitNanos > 0) {
        if (drainScheduled.compareAndSet(false, true)) {
          loop.schedule(this::scheduledDrain, waitNanos, NANOSECONDS);
        }
        return;
      }
      int expectedBytes = (int) Math.min(queuedBytes.get(), WRITE_BYTES / 16);
      ByteBuf out = connection.channel().alloc().ioBuffer(expectedBytes);
      // Each gets its share of a write, so that large commits on their way do not starve calls.
      int frames = takeDueFrames(urgent, dueNanos, out) + takeDueFrames(ordinary, dueNanos, out);
      transport.tally.wrote(frames, out.readableBytes());
      queuedBytes.addAndGet(-out.readableBytes());
      restUntilNanos = out.readableBytes() < WRITE_BYTES ? beatFrom(nowNanos) : nowNanos;
      connection.write(out);
    }
  }

  /**
   * A packet costs far more than its bytes, so calls and replies for a distant peer go at most once
   * a beat, which is under a hundredth of the round trip. Urgent frames are few, and every commit
   * waits for them, so they keep no beat.
   */
  private long beatFrom(long nanos) {
    long roundTripNanos = 2 * delayNanos + connection.roundTripNanos();
    return Beat.atMost(Math.min(roundTripNanos / 100, LONGEST_BEAT_NANOS)).firstAtOrAfter(nanos);
  }

  private boolean isEmpty() {
    return urgent.isEmpty() && ordinary.isEmpty();
  }

  private static long waitNanos(Queue<Queued> queue, long dueNanos) {
    return queue.isEmpty() ? Long.MAX_VALUE : queue.element().sentNanos() - dueNanos;
  }

  private static int takeDueFrames(Queue<Queued> queue, long dueNanos, ByteBuf out) {
    int limit = out.readableBytes() + WRITE_BYTES;
    int count = 0;
    for (; out.readableBytes() < limit && waitNanos(queue, dueNanos) <= 0; count++) {
      queue.remove().frame().writeTo(out);
    }
    return count;
  }

  /** Does nothing if there is a connection, or one is being made. */
  void dial() {
    if (dialling || connection != null) {
      return;
    }
    dialling = true;
    transport.dial(peer, trafficClass).whenComplete((_, _) -> dialEnded());
  }

  private void dialEnded() {
    if (connection == null) {
      lose();
    }
    loop.schedule(
        () -> {
          dialling = false;
          drain();
        },
        REDIAL_MILLIS,
        MILLISECONDS);
  }

  void connected(Connection newest, String region) {
    // Two nodes that dial each other at once get two connections, and may each send on another.
    // An older one that is really dead will notice its own silence.
    boolean mayHaveMissed = wasLost || connection != null;
    connection = newest;
    delayNanos = transport.delayNanosTo(region);
    if (wasLost && wasParting) {
      newest.tellOfLoss();
    }
    wasLost = false;
    wasParting = false;
    if (mayHaveMissed) {
      transport.reportLoss(peer, trafficClass);
    }
    drain();
  }

  void closed(Connection closed, boolean afterFarewells) {
    wasParting |= connection == closed && closed.isParting();
    if (afterFarewells) {
      // What was sent since has waited, so that it could not overtake on a new connection.
      connection = connection == closed ? null : connection;
      drain();
    } else if (connection == closed) {
      connection = null;
      lose();
    } else {
      transport.reportLoss(peer, trafficClass);
    }
  }

  void reset() {
    if (connection != null) {
      connection.channel().close();
    }
    lose();
    overflowed.set(false);
  }

  private void lose() {
    for (Queue<Queued> queue : List.of(urgent, ordinary)) {
      for (Queued dropped = queue.poll(); dropped != null; dropped = queue.poll()) {
        queuedBytes.addAndGet(-dropped.frame().size());
      }
    }
    wasLost = true;
    transport.reportLoss(peer, trafficClass);
  }
}
