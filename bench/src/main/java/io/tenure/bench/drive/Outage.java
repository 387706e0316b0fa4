package io.tenure.bench.drive;

import io.tenure.bench.workload.Incident;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The nodes that an incident takes, and which active objects go down with them: those whose last
 * answer over HTTP named one as their owner. All lanes share it.
 */
public final class Outage {
  /** The signal has this long to take effect. Only a write that is sent later shows a recovery. */
  public static final Duration GRACE = Duration.ofMillis(250);

  /** An owner that acknowledges a write within this time is not down. */
  static final long PROMPT_NANOS = 1_000_000_000;

  private static final int SPARED = 0;
  private static final int OWNED = 1;
  private static final int SETTLED = 2;

  /** {@code edges} are the URLs of those of the nodes that clients use. */
  public record Victims(Incident incident, Set<String> nodes, Set<URI> edges) {}

  private final Victims victims;
  private final List<Boolean> losesEdge;
  private final AtomicIntegerArray states;
  private volatile long dueNanos = Long.MAX_VALUE;
  private volatile long onsetNanos = Long.MAX_VALUE;

  Outage(Victims victims, List<List<URI>> edges, int activeObjects) {
    this.victims = victims;
    this.losesEdge = edges.stream().map(region -> region.stream().anyMatch(this::takes)).toList();
    this.states = new AtomicIntegerArray(activeObjects);
  }

  Incident incident() {
    return victims.incident();
  }

  /** Whether this generator is cut off itself. */
  boolean isSeenFromInside() {
    return victims.nodes().isEmpty();
  }

  void isDueAt(long nanos) {
    dueNanos = nanos;
  }

  void beginsAt(long nanos) {
    onsetNanos = nanos;
  }

  long nanosSinceOnset(long nanos) {
    return nanos - onsetNanos;
  }

  boolean hasBegunAt(long nanos) {
    return nanos >= onsetNanos;
  }

  boolean takes(URI edge) {
    return victims.edges().contains(edge);
  }

  boolean watches(int object) {
    return object < states.length();
  }

  void noteOwner(int object, String owner, long nowNanos) {
    if (watches(object) && !hasBegunAt(nowNanos)) {
      states.set(object, victims.nodes().contains(owner) ? OWNED : SPARED);
    }
  }

  /** Whether the call lost neither its object's host nor a near edge. */
  boolean spares(Call call) {
    int object = call.request.object();
    return !isSeenFromInside()
        && watches(object)
        && states.get(object) == SPARED
        && !losesEdge.get(call.request.region());
  }

  /** Whether the object went down with the victims, even if it is back. */
  boolean took(int object) {
    return watches(object) && states.get(object) != SPARED;
  }

  boolean isDown(int object, long nowNanos) {
    return nowNanos >= dueNanos && watches(object) && states.get(object) == OWNED;
  }

  /** Whether a write's acknowledgement shows that the fault has yet to reach its owner. */
  boolean isStillServedByVictim(Call call, long nowNanos) {
    return victims.nodes().contains(call.answeredBy)
        && call.attempts == 1
        && nowNanos - call.dueNanos < PROMPT_NANOS;
  }

  /** A write has had its outcome. True if it is the first to tell anything. */
  boolean settle(Call call, long nowNanos) {
    int object = call.request.object();
    return hasBegunAt(call.dueNanos - GRACE.toNanos())
        && isDown(object, call.dueNanos)
        && !isStillServedByVictim(call, nowNanos)
        && states.compareAndSet(object, OWNED, SETTLED);
  }
}
