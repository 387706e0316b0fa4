package io.tenure.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * The way to one peer: a bounded queue, and whichever connection to that peer is newest. Whenever a
 * message may have been dropped, the receivers at both ends hear that the link was lost.
 */
final class Link {
  private static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final int WRITE_BYTES = 256 << 10;
  private static final long REDIAL_MILLIS = 200;

  private record Queued(Frame frame, long sentNanos) {}

  private final Transport transport;
  private final String peer;
  private final EventLoop loop;
  private final Queue<Queued> queue = new MpscUnboundedArrayQueue<>(128);
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final AtomicBoolean overflowed = new AtomicBoolean();

  private Connection connection;
  private boolean dialling;
  private boolean wasLost;
  private long delayNanos;

  Link(Transport transport, String peer, EventLoop loop) {
    this.transport = transport;
    this.peer = peer;
    this.loop = loop;
  }

  /** Any thread may call this. */
  void send(Frame frame) {
    if (queuedBytes.get() > MAX_QUEUED_BYTES) {
      if (overflowed.compareAndSet(false, true)) {
        loop.execute(this::reset);
      }
      return;
    }
    queuedBytes.addAndGet(frame.size());
    queue.add(new Queued(frame, System.nanoTime()));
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
      dial();
      return;
    }
    while (connection != null && connection.channel().isWritable() && !queue.isEmpty()) {
      long waitNanos = queue.element().sentNanos() + delayNanos - System.nanoTime();
      if (waitNanos > 0) {
        if (drainScheduled.compareAndSet(false, true)) {
          loop.schedule(this::scheduledDrain, waitNanos, NANOSECONDS);
        }
        return;
      }
      connection.write(takeDueFrames());
    }
  }

  private ByteBuf takeDueFrames() {
    int expectedBytes = (int) Math.min(queuedBytes.get(), WRITE_BYTES / 16);
    ByteBuf out = connection.channel().alloc().ioBuffer(expectedBytes);
    long dueNanos = System.nanoTime() - delayNanos;
    while (out.readableBytes() < WRITE_BYTES
        && !queue.isEmpty()
        && queue.element().sentNanos() - dueNanos <= 0) {
      queue.remove().frame().writeTo(out);
    }
    queuedBytes.addAndGet(-out.readableBytes());
    return out;
  }

  private void dial() {
    if (dialling || queue.isEmpty()) {
      return;
    }
    dialling = true;
    transport.dial(peer).whenComplete((_, _) -> dialEnded());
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
    wasLost = false;
    if (mayHaveMissed) {
      transport.reportLoss(peer);
    }
    drain();
  }

  void closed(Connection closed) {
    if (connection == closed) {
      connection = null;
      lose();
    } else {
      transport.reportLoss(peer);
    }
  }

  private void reset() {
    if (connection != null) {
      connection.channel().close();
    }
    lose();
    overflowed.set(false);
  }

  private void lose() {
    for (Queued dropped = queue.poll(); dropped != null; dropped = queue.poll()) {
      queuedBytes.addAndGet(-dropped.frame().size());
    }
    wasLost = true;
    transport.reportLoss(peer);
  }
}
