package io.tenure.bench.drive;

import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The nodes that a run will kill, if any, and which active objects go down with them: those whose
 * last answer over HTTP named one as their owner. All lanes share it.
 */
public final class Outage {
  /** The signal has this long to take effect. Only a write that is sent later shows a recovery. */
  public static final Duration GRACE = Duration.ofMillis(250);

  private static final int SPARED = 0;
  private static final int OWNED = 1;
  private static final int SETTLED = 2;

  /** {@code edges} are the URLs of those of the nodes that clients use. */
  public record Victims(Set<String> nodes, Set<URI> edges) {
    public static final Victims NONE = new Victims(Set.of(), Set.of());
  }

  private final Victims victims;
  private final AtomicIntegerArray states;
  private volatile long killNanos = Long.MAX_VALUE;

  Outage(Victims victims, int activeObjects) {
    this.victims = victims;
    this.states = new AtomicIntegerArray(victims.nodes().isEmpty() ? 0 : activeObjects);
  }

  void killsAt(long nanos) {
    killNanos = nanos;
  }

  long nanosSinceKill(long nanos) {
    return nanos - killNanos;
  }

  boolean hasBegunAt(long nanos) {
    return nanos >= killNanos;
  }

  boolean takes(URI edge) {
    return victims.edges().contains(edge);
  }

  boolean watches(int object) {
    return object < states.length();
  }

  void noteOwner(int object, String owner, long nowNanos) {
    if (!hasBegunAt(nowNanos)) {
      states.set(object, victims.nodes().contains(owner) ? OWNED : SPARED);
    }
  }

  boolean spares(int object) {
    return watches(object) && states.get(object) == SPARED;
  }

  boolean isDown(int object, long nowNanos) {
    return hasBegunAt(nowNanos) && watches(object) && states.get(object) == OWNED;
  }

  /** A write, due at this time, has had its outcome. True if it is the first to tell anything. */
  boolean settle(int object, long dueNanos) {
    return isDown(object, dueNanos - GRACE.toNanos())
        && states.compareAndSet(object, OWNED, SETTLED);
  }
}
