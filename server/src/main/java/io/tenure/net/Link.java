package io.tenure.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.tenure.loop.Beat;
import io.tenure.wire.Relayed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one peer for one {@link TrafficClass}: a bounded queue, and whichever such connection
 * to that peer is newest. Whenever a message may have been dropped, the receivers at both ends hear
 * that the link was lost.
 *
 * <p>The connection may be a tunnel (see {@link Detours}). A direct one that comes meanwhile waits
 * until the tunnel has ended with farewells, so that nothing on the shorter way overtakes what is
 * still on the longer.
 */
final class Link {
  private static final Logger log = LoggerFactory.getLogger(Link.class);

  static final long MAX_QUEUED_BYTES = 128 << 20;
  static final long MAX_RELAYED_BYTES = 4L * Tunnel.WINDOW_BYTES;
  private static final int TRIM_EVERY_BYTES = 1 << 20;
  private static final int WRITE_BYTES = 256 << 10;
  private static final long LONGEST_BEAT_NANOS = 1 << 19;

  private record Queued(Frame frame, long sentNanos) {}

  final String peer;
  final TrafficClass trafficClass;
  final Dialler dialler;

  private final Transport transport;
  private final EventLoop loop;
  private final Queue<Queued> urgent = new MpscUnboundedArrayQueue<>(128);
  private final Queue<Queued> ordinary = new MpscUnboundedArrayQueue<>(128);

  /** Probes and the segments of tunnels. Only the loop's thread adds to it. */
  private final Queue<Queued> relayed = new ArrayDeque<>(0);

  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final AtomicBoolean overflowed = new AtomicBoolean();

  /** The peer may send on any of these. */
  private final List<Connection> open = new ArrayList<>(1);

  /** Those that are direct, and wait for a tunnel to end. */
  private final List<Connection> successors = new ArrayList<>(0);

  /** The one that this node sends on. */
  private Connection connection;

  private long relayedBytes;
  private boolean wasLost;

  /** The last connection ended amid farewells, so the peer may believe that all is well. */
  private boolean wasParting;

  private String route = "";
  private long directDelayNanos;
  private long delayNanos;
  private long restUntilNanos = System.nanoTime();

  Link(Transport transport, String peer, TrafficClass trafficClass, EventLoop loop) {
    this.trafficClass = trafficClass;
    this.transport = transport;
    this.peer = peer;
    this.loop = loop;
    this.dialler = new Dialler(transport, this, loop);
  }

  long queuedBytes() {
    return queuedBytes.get();
  }

  boolean hasConnection() {
    return connection != null;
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
    queued(frame, afterBytes);
  }

  /**
   * Queues a message on its way to or from a relay. Returns false if it was dropped, because this
   * link is itself on a detour or has too many waiting.
   */
  boolean relay(Relayed message) {
    Frame frame = Frame.of(message);
    if (isOnDetour() || relayedBytes + frame.size() > MAX_RELAYED_BYTES) {
      return false;
    }
    relayedBytes += frame.size();
    relayed.add(new Queued(frame, System.nanoTime()));
    queued(frame, queuedBytes.addAndGet(frame.size()));
    return true;
  }

  private void queued(Frame frame, long afterBytes) {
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
        dialler.dial();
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
      long waitNanos =
          Math.min(
              Math.min(waitNanos(urgent, dueNanos), waitNanos(relayed, dueNanos)), ordinaryNanos);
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
   * a beat, which is under a hundredth of the round trip. Urgent frames are few, and every commit
   * waits for them, so they keep no beat.
   */
  private long beatFrom(long nanos) {
    long roundTripNanos = 2 * delayNanos + connection.roundTripNanos();
    return Beat.atMost(Math.min(roundTripNanos / 100, LONGEST_BEAT_NANOS)).firstAtOrAfter(nanos);
  }

  private boolean isEmpty() {
    return !hasOwnMessages() && relayed.isEmpty();
  }

  boolean hasOwnMessages() {
    return !urgent.isEmpty() || !ordinary.isEmpty();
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

  /** Dials, unless there is a connection or one is being made. */
  void keepWarm() {
    if (connection == null) {
      dialler.want();
      dialler.dial();
    }
  }

  private boolean isOnDetour() {
    return connection != null && connection.isTunnel();
  }

  /** Of the two ends, one that opened a tunnel is the one to look for the way back. */
  boolean hasOwnTunnel() {
    return isOnDetour()
        && isConnected()
        && open.stream().anyMatch(it -> it.isTunnel() && it.wasDialled());
  }

  /** Whether the peer may be tried as a relay. */
  boolean mayCarryOthers() {
    return connection == null ? !dialler.isFailing() : !isOnDetour() && !connection.isOverdue();
  }

  boolean needsDetour() {
    return !dialler.isOpeningTunnel() && (connection == null ? dialler.needsDetour() : isSilent());
  }

  /**
   * On a full connection a question waits behind the data. So the route is blamed only if the
   * peer's other links are not heard on it either.
   */
  private boolean isSilent() {
    return connection.isOverdue()
        && transport.linksTo(peer).stream()
            .flatMap(link -> link.open.stream())
            .filter(other -> other.route().equals(connection.route()))
            .allMatch(Connection::isQuiet);
  }

  /** One of the connections has not answered in time. */
  void noteSilence() {
    if (needsDetour()) {
      transport.detours.seek(peer);
    }
  }

  void connected(Connection newest, String region) {
    directDelayNanos = transport.delayNanosTo(region);
    open.add(newest);
    if (newest.isTunnel() || !isOnDetour() || connection.isOverdue()) {
      takeOver(newest);
      return;
    }
    successors.add(newest);
    // Only the end that dialled knows by now that the direct way works in both directions.
    if (newest.wasDialled()) {
      transport.detours.returned();
      open.stream().filter(Connection::isTunnel).toList().forEach(Connection::sayFarewell);
    }
  }

  /** If the peer moves to a successor without farewells, it has lost its end of the tunnel. */
  void peerSentOn(Connection used) {
    if (used != connection && successors.contains(used) && !connection.isParting()) {
      takeOver(used);
    }
  }

  /**
   * Two nodes that dial each other at once get two connections, and may each send on another. So an
   * older one on the same kind of route stays, and notices its own silence if it is really dead.
   * But when the route changes the old ones are closed, so that nothing which the network has held
   * up arrives later.
   */
  private void takeOver(Connection newest) {
    List<Connection> stale =
        open.stream()
            .filter(it -> it != newest)
            .filter(it -> it.isTunnel() != newest.isTunnel() || (it.isTunnel() && it.isQuiet()))
            .toList();
    open.removeAll(stale);
    // Before a tunnel, the peer may have sent on a connection whose hello never got here.
    boolean mayHaveMissed = connection != null || !stale.isEmpty() || newest.isTunnel();
    stale.forEach(it -> it.channel().close());
    use(newest, mayHaveMissed);
  }

  private void use(Connection next, boolean mayHaveMissed) {
    connection = next;
    successors.clear();
    dialler.connected();
    logRoute(next.route());
    // The two legs of a tunnel have their own delays.
    delayNanos = next.isTunnel() ? 0 : directDelayNanos;
    if (next.isTunnel()) {
      dropRelayed();
    }
    if (wasLost && wasParting) {
      next.tellOfLoss();
    }
    boolean isLossToReport = wasLost || mayHaveMissed;
    wasLost = false;
    wasParting = false;
    if (isLossToReport) {
      transport.reportLoss(peer, trafficClass);
    }
    drain();
  }

  private void logRoute(String next) {
    if (trafficClass == TrafficClass.GENERAL && next.isEmpty() && !route.isEmpty()) {
      log.info("{} can be reached directly again", peer);
    } else if (trafficClass == TrafficClass.GENERAL && !next.isEmpty() && route.isEmpty()) {
      log.warn("{} cannot be reached directly; taking a detour through {}", peer, next);
    }
    route = next;
  }

  void closed(Connection closed, boolean afterFarewells) {
    boolean wasUnused = successors.remove(closed) && !connection.isParting();
    if (!open.remove(closed) || wasUnused) {
      return;
    }
    if (closed != connection) {
      if (!afterFarewells) {
        transport.reportLoss(peer, trafficClass);
      }
      return;
    }
    wasParting |= closed.isParting();
    connection = null;
    if (!afterFarewells) {
      lose();
    }
    // What was sent since the farewell has waited, so that it could not overtake.
    if (successors.isEmpty()) {
      drain();
    } else {
      use(successors.getLast(), /* mayHaveMissed= */ false);
    }
  }

  void reset() {
    if (connection != null) {
      connection.channel().close();
    }
    lose();
    overflowed.set(false);
  }

  void lose() {
    for (Queue<Queued> queue : List.of(urgent, ordinary)) {
      for (Queued dropped = queue.poll(); dropped != null; dropped = queue.poll()) {
        queuedBytes.addAndGet(-dropped.frame().size());
      }
    }
    dropRelayed();
    wasLost = true;
    transport.reportLoss(peer, trafficClass);
  }

  private void dropRelayed() {
    relayed.clear();
    queuedBytes.addAndGet(-relayedBytes);
    relayedBytes = 0;
    transport.detours.tunnels.closeAllOn(this);
  }
}
