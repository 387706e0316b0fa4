package io.tenure.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.tenure.loop.Beat;
import io.tenure.loop.Cadence;
import io.tenure.wire.Carried;
import io.tenure.wire.Relayed;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * The way to one peer for one {@link TrafficClass}: a bounded queue, and the {@link Connections}
 * that carry it. Whenever a message may have been dropped, the receivers at both ends hear that the
 * link was lost.
 */
final class Link {
  static final long MAX_QUEUED_BYTES = 128 << 20;
  static final long MAX_RELAYED_BYTES = 4L * Tunnel.WINDOW_BYTES;
  private static final int TRIM_EVERY_BYTES = 1 << 20;
  private static final int WRITE_BYTES = 256 << 10;
  private static final long LONGEST_BEAT_NANOS = Cadence.SHORT_PERIOD_NANOS;

  private record Queued(Frame frame, long sentNanos) {}

  final String peer;
  final TrafficClass trafficClass;
  final Connections connections;

  private final Transport transport;
  private final EventLoop loop;
  private final Queue<Queued> urgent = new MpscUnboundedArrayQueue<>(128);
  private final Queue<Queued> aboutHomes = new MpscUnboundedArrayQueue<>(16);
  private final Queue<Queued> ordinary = new MpscUnboundedArrayQueue<>(128);

  /** To or from a gateway. A poll or a commit has gathered these, so they keep no beat. */
  private final Queue<Queued> carried = new MpscUnboundedArrayQueue<>(16);

  /** Probes and the segments of tunnels. Only the loop's thread adds to it. */
  private final Queue<Queued> relayed = new ArrayDeque<>(0);

  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong largestBytes = new AtomicLong();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();

  /** The frames that keep a beat have a timer of their own, so that no other waits for it. */
  private final AtomicBoolean beatScheduled = new AtomicBoolean();

  private final AtomicBoolean overflowed = new AtomicBoolean();

  private long relayedBytes;
  private long restUntilNanos = System.nanoTime();

  Link(Transport transport, String peer, TrafficClass trafficClass, EventLoop loop) {
    this.trafficClass = trafficClass;
    this.transport = transport;
    this.peer = peer;
    this.loop = loop;
    this.connections = new Connections(transport, this, loop);
  }

  long queuedBytes() {
    return queuedBytes.get();
  }

  /** No frame that is waiting is larger, apart from small ones. */
  long largestBytes() {
    return largestBytes.updateAndGet(bytes -> Math.min(bytes, queuedBytes.get()));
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
    Queue<Queued> queue = queueFor(frame.message());
    queue.add(new Queued(frame, System.nanoTime()));
    queued(frame, afterBytes, keepsBeat(queue) ? beatScheduled : drainScheduled);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean keepsBeat(Queue<Queued> queue) {
    return queue == ordinary || queue == aboutHomes;
  }

  private Queue<Queued> queueFor(Message message) {
    if (message instanceof Carried) {
      return carried;
    }
    return !Traffic.isUrgent(message)
        ? ordinary
        : Traffic.isAboutAHome(message) ? aboutHomes : urgent;
  }

  /**
   * Queues a message on its way to or from a relay. Returns false if it was dropped, because this
   * link is itself on a detour or has too many waiting.
   */
  boolean relay(Relayed message) {
    Frame frame = Frame.of(message);
    if (connections.isOnDetour() || relayedBytes + frame.size() > MAX_RELAYED_BYTES) {
      return false;
    }
    relayedBytes += frame.size();
    relayed.add(new Queued(frame, System.nanoTime()));
    queued(frame, queuedBytes.addAndGet(frame.size()), drainScheduled);
    return true;
  }

  private void queued(Frame frame, long afterBytes, AtomicBoolean isScheduled) {
    if (afterBytes / TRIM_EVERY_BYTES != (afterBytes - frame.size()) / TRIM_EVERY_BYTES) {
      largestBytes.accumulateAndGet(frame.size(), Math::max);
      loop.execute(transport::trimLinks);
    }
    drainIn(0, isScheduled);
  }

  /** Does nothing if that is scheduled already, or if the wait is endless. */
  private void drainIn(long waitNanos, AtomicBoolean isScheduled) {
    if (waitNanos == Long.MAX_VALUE
        || isScheduled.get()
        || !isScheduled.compareAndSet(false, true)) {
      return;
    }
    Runnable task =
        () -> {
          isScheduled.set(false);
          drain();
        };
    if (waitNanos == 0) {
      loop.execute(task);
    } else {
      loop.schedule(task, waitNanos, NANOSECONDS);
    }
  }

  void drain() {
    Connection connection = connections.current();
    if (connection == null) {
      if (!isEmpty()) {
        connections.dialler.dial();
      }
      return;
    }
    while (connections.isConnected() && connection.channel().isWritable() && !isEmpty()) {
      long nowNanos = System.nanoTime();
      long dueNanos = nowNanos - connections.delayNanos();
      long ordinaryNanos = Math.min(waitNanos(ordinary, dueNanos), waitNanos(aboutHomes, dueNanos));
      ordinaryNanos = Math.max(ordinaryNanos, restUntilNanos - nowNanos);
      if (ordinaryNanos > 0 && ordinaryNanos != Long.MAX_VALUE) {
        ordinaryNanos = beatFrom(nowNanos + ordinaryNanos) - nowNanos;
      }
      long waitNanos = Math.min(waitNanos(urgent, dueNanos), waitNanos(relayed, dueNanos));
      waitNanos = Math.min(waitNanos, waitNanos(carried, dueNanos));
      if (waitNanos > 0 && ordinaryNanos > 0) {
        drainIn(waitNanos, drainScheduled);
        drainIn(ordinaryNanos, beatScheduled);
        return;
      }
      int expectedBytes = (int) Math.min(queuedBytes.get(), ScratchAllocator.SCRATCH_BYTES);
      ByteBuf out = connection.channel().alloc().ioBuffer(expectedBytes);
      // Each gets its share of a write, so that large commits on their way do not starve calls.
      int frames =
          takeDueFrames(urgent, dueNanos, out)
              + takeDueFrames(aboutHomes, dueNanos, out)
              + takeDueFrames(ordinary, dueNanos, out)
              + takeDueFrames(carried, dueNanos, out);
      int ownBytes = out.readableBytes();
      frames += takeDueFrames(relayed, dueNanos, out);
      relayedBytes -= out.readableBytes() - ownBytes;
      transport.tally.wrote(frames, out.readableBytes());
      queuedBytes.addAndGet(-out.readableBytes());
      restUntilNanos = out.readableBytes() < WRITE_BYTES ? beatFrom(nowNanos) : nowNanos;
      connection.write(out);
    }
  }

  /**
   * A packet costs far more than its bytes, so calls and replies for a distant peer go at most once
   * a beat, which is under a 25th of the round trip. They go late in it, when the serving loops
   * have mostly ended their passes. Urgent frames are few, and every commit waits for them, so they
   * keep no beat.
   */
  private long beatFrom(long nanos) {
    long roundTripNanos = 2 * connections.delayNanos() + connections.current().roundTripNanos();
    Beat beat = Beat.atMost(Math.min(roundTripNanos / 25, LONGEST_BEAT_NANOS));
    long earlyNanos = beat.periodNanos() / 4;
    return beat.firstAtOrAfter(nanos + earlyNanos) - earlyNanos;
  }

  private boolean isEmpty() {
    return !hasOwnMessages() && relayed.isEmpty();
  }

  boolean hasOwnMessages() {
    return !urgent.isEmpty() || !aboutHomes.isEmpty() || !ordinary.isEmpty() || !carried.isEmpty();
  }

  private static long waitNanos(Queue<Queued> queue, long dueNanos) {
    return queue.isEmpty() ? Long.MAX_VALUE : queue.element().sentNanos() - dueNanos;
  }

  private static int takeDueFrames(Queue<Queued> queue, long dueNanos, ByteBuf out) {
    int limit = out.readableBytes() + WRITE_BYTES;
    int count = 0;
    while (out.readableBytes() < limit && waitNanos(queue, dueNanos) <= 0) {
      Frame frame = queue.remove().frame();
      frame.writeTo(out);
      count += frame.messages().size();
    }
    return count;
  }

  void reset() {
    if (connections.current() != null) {
      connections.current().channel().close();
    }
    lose();
    overflowed.set(false);
  }

  void lose() {
    for (Queue<Queued> queue : List.of(urgent, aboutHomes, ordinary, carried)) {
      for (Queued dropped = queue.poll(); dropped != null; dropped = queue.poll()) {
        queuedBytes.addAndGet(-dropped.frame().size());
      }
    }
    dropRelayed();
    connections.noteLoss();
  }

  void dropRelayed() {
    relayed.clear();
    queuedBytes.addAndGet(-relayedBytes);
    relayedBytes = 0;
    transport.detours.tunnels.closeAllOn(this);
  }
}
