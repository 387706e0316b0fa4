package io.tenure.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Makes the connections of one {@link Link}: at most one attempt at a time directly, and one
 * through a relay. It also knows whether the direct attempts are failing.
 */
final class Dialler {
  private static final long REDIAL_MILLIS = 200;

  /** Longer than a handshake with the other side of the world takes. */
  private static final long SLOW_MILLIS = 1000;

  /** Longer than any pause between two messages to a peer that somebody is waiting for. */
  private static final long WANTED_NANOS = Duration.ofSeconds(10).toNanos();

  private final Transport transport;
  private final Link link;
  private final EventLoop loop;
  private boolean isDialling;
  private boolean isFailing;
  private long wantedUntilNanos = System.nanoTime();
  private CompletableFuture<NodeInfo> tunnel = CompletableFuture.completedFuture(null);

  Dialler(Transport transport, Link link, EventLoop loop) {
    this.transport = transport;
    this.link = link;
    this.loop = loop;
  }

  /** Does nothing while an attempt is under way, or has only just ended. */
  void dial() {
    if (isDialling) {
      return;
    }
    isDialling = true;
    CompletableFuture<NodeInfo> attempt = transport.dial(link.peer, link.trafficClass);
    var slow = loop.schedule(this::noteFailure, SLOW_MILLIS, MILLISECONDS);
    attempt.whenComplete(
        (_, _) -> {
          slow.cancel(false);
          ended();
        });
  }

  private void ended() {
    if (link.connections.current() == null) {
      noteFailure();
      link.lose();
    }
    loop.schedule(
        () -> {
          isDialling = false;
          link.drain();
        },
        REDIAL_MILLIS,
        MILLISECONDS);
  }

  private void noteFailure() {
    if (link.connections.current() == null) {
      isFailing = true;
      if (link.hasOwnMessages()) {
        want();
      }
      link.connections.noteSilence(/* route= */ "");
    }
  }

  /** This node needs the link for itself, and not just to pass something on. */
  void want() {
    wantedUntilNanos = System.nanoTime() + WANTED_NANOS;
  }

  void connected() {
    isFailing = false;
  }

  boolean isFailing() {
    return isFailing;
  }

  boolean needsDetour() {
    return isFailing && System.nanoTime() - wantedUntilNanos < 0;
  }

  boolean isOpeningTunnel() {
    return !tunnel.isDone();
  }

  CompletableFuture<NodeInfo> openTunnel(String relay) {
    tunnel = transport.detours.tunnels.open(link, relay);
    return tunnel;
  }
}
