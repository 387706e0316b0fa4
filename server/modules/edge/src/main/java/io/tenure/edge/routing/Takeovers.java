package io.tenure.edge.routing;

import io.tenure.loop.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds how many objects a lane is bringing back at once. A <em>takeover</em> is a call that goes
 * to another host because its object's host is lost, or to the same host under a new tenancy.
 *
 * <p>A failover frees tens of thousands of calls together. On their way they would queue in the
 * lane, on a link, at the host and at its shard, each time ahead of the calls of objects that are
 * up. Here they wait for nothing, and each answer lets the next object go. See
 * journal/pacing-takeovers.md.
 */
final class Takeovers {
  /** The shards that have takeovers get equal parts, so one that is down holds up no other. */
  static final int PLACES = 4096;

  private static final int LEAST_PLACES_PER_SHARD = 256;

  private static final class Line {
    /** How many calls are out for each object that has a place. */
    final Map<String, Integer> open = new HashMap<>();

    /** An object's calls go together, in the order in which they came. */
    final SequencedMap<String, List<RoutedCall>> waiting = new LinkedHashMap<>();
  }

  private final Loop loop;
  private final Runnable onBacklog;
  private final Map<Integer, Line> lines = new HashMap<>();
  private boolean isReleaseDue;

  /** The object whose turn it is just now, or null. */
  private String released;

  Takeovers(Loop loop, Runnable onBacklog) {
    this.onBacklog = onBacklog;
    this.loop = loop;
  }

  /**
   * Returns whether the call may go, and then owes one call of {@link #ended}. Otherwise it is
   * routed afresh when its turn comes.
   */
  boolean begin(RoutedCall call, String object, int shard) {
    Line line = lines.computeIfAbsent(shard, _ -> new Line());
    if (line.open.size() >= LEAST_PLACES_PER_SHARD) {
      onBacklog.run();
    }
    boolean hasPlace = hasPlace(line, object);
    if (hasPlace) {
      line.open.merge(object, 1, Integer::sum);
    } else {
      line.waiting.computeIfAbsent(object, _ -> new ArrayList<>(1)).add(call);
    }
    return hasPlace;
  }

  void ended(String object, int shard) {
    lines.get(shard).open.compute(object, (_, calls) -> calls == 1 ? null : calls - 1);
    if (!isReleaseDue) {
      isReleaseDue = true;
      loop.execute(this::release);
    }
  }

  /** Whether {@link #begin} would make a call to this object wait. */
  boolean wouldHoldBack(String object, int shard) {
    Line line = lines.get(shard);
    return line != null && !hasPlace(line, object);
  }

  private boolean hasPlace(Line line, String object) {
    return line.open.containsKey(object)
        || (hasRoom(line) && (line.waiting.isEmpty() || object.equals(released)));
  }

  private boolean hasRoom(Line line) {
    return line.open.size() < Math.max(LEAST_PLACES_PER_SHARD, PLACES / lines.size());
  }

  private void release() {
    isReleaseDue = false;
    for (Line line : List.copyOf(lines.values())) {
      while (!line.waiting.isEmpty() && hasRoom(line)) {
        Map.Entry<String, List<RoutedCall>> next = line.waiting.pollFirstEntry();
        released = next.getKey();
        next.getValue().forEach(RoutedCall::route);
      }
    }
    released = null;
    lines.values().removeIf(line -> line.open.isEmpty() && line.waiting.isEmpty());
  }
}
