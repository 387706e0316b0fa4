package io.tenure.gateway;

import com.google.protobuf.Message;
import io.tenure.flow.Limiter;
import io.tenure.loop.Beat;
import io.tenure.loop.EndOfPass;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Carried;
import io.tenure.wire.Outbox;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Gathers a loop's messages for one leg, and sends each receiver at most one {@link Carried} in a
 * beat, unless that is full. A lone message waits only for the end of its pass.
 */
final class Bundler {
  /** So much fills dozens of packets, and gains nothing from further company. */
  static final int FULL_BYTES = 64 << 10;

  /** A site has few calls in a millisecond. journal/gateways.md has the other beats' figures. */
  private static final Beat WITH_SITES = Beat.atMost(1 << 21);

  private static final Beat TO_HOSTS = Beat.atMost(1 << 20);

  private final Loop loop;
  private final Outbox outbox;
  private final Carried.Leg leg;
  private final Beat beat;
  private final EndOfPass sending;
  private final Map<Address, Items> waiting = new LinkedHashMap<>();
  private final Set<Address> servedInBeat = new HashSet<>();
  private long beatEndsNanos;
  private boolean hasTimer;

  Bundler(Loop loop, Outbox outbox, Carried.Leg leg) {
    this.loop = loop;
    this.outbox = outbox;
    this.leg = leg;
    this.beat =
        switch (leg) {
          case FROM_SITE, TO_SITE -> WITH_SITES;
          case TO_HOST -> TO_HOSTS;
          // A host's answers come in bunches already, as its calls and its commits do.
          default -> Beat.NONE;
        };
    this.sending = new EndOfPass(loop, this::sendWhatIsDue);
    this.beatEndsNanos = loop.nanoTime();
  }

  /** {@code to} is the end of this leg. */
  void add(Address to, Address otherEnd, Message message) {
    Items items = waiting.computeIfAbsent(to, _ -> new Items());
    items.add(otherEnd, message);
    if (items.count() == Items.MOST || items.bytes() >= FULL_BYTES) {
      sendTo(to);
    } else if (items.count() == 1) {
      sending.request();
    }
  }

  /** See {@link Outbox#hasRoomFor}. Too little waits here to matter. */
  boolean hasRoomFor(Address to, int messageBytes) {
    return messageBytes <= Limiter.SMALL_BYTES || outbox.hasRoomFor(to, messageBytes);
  }

  private void sendWhatIsDue() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - beatEndsNanos >= 0) {
      beatEndsNanos = beat.firstAfter(nowNanos);
      servedInBeat.clear();
    }
    // A copy, since a receiver on this thread may make the loop send again.
    for (Address to : waiting.keySet().toArray(Address[]::new)) {
      if (beat.isNone() || servedInBeat.add(to)) {
        sendTo(to);
      }
    }
    if (!waiting.isEmpty() && !hasTimer) {
      hasTimer = true;
      loop.after(beatEndsNanos - nowNanos, this::beatEnded);
    }
  }

  private void beatEnded() {
    hasTimer = false;
    sending.request();
  }

  private void sendTo(Address to) {
    Items items = waiting.remove(to);
    if (items != null) {
      outbox.send(to, items.toCarried(leg));
    }
  }
}
