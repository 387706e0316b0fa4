package io.tenure.coordinator.membership;

import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.ReportWanted;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks nodes directly whose reports have stopped coming. Reports pass through other nodes, which
 * may be the ones at fault, so a node's silence counts only once it has been asked.
 */
public final class Inquiry {
  private static final long OVERDUE_NANOS = Duration.ofMillis(2500).toNanos();

  /** So much of the silence before the first question counts all the same. */
  private static final long COUNTED_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SHORTEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(30).toNanos();

  /** Each may need a new connection, and a whole region can fall silent at once. */
  private static final int QUESTIONS_PER_TICK = 4;

  private record Asked(long silentSinceNanos, long againNanos) {}

  private final Outbox outbox;
  private Map<String, Asked> asked = new HashMap<>();

  public Inquiry(Outbox outbox) {
    this.outbox = outbox;
  }

  public void tick(Census census, Layout layout) {
    long nowNanos = census.nowNanos();
    Map<String, Asked> stillSilent = new HashMap<>();
    List<String> due = new ArrayList<>();
    List<String> dueAgain = new ArrayList<>();
    for (NodeInfo info : layout.map().getNodesList()) {
      String node = info.getId();
      long heardNanos = census.heardNanos(node);
      if (nowNanos - heardNanos < OVERDUE_NANOS) {
        continue;
      }
      Asked before = asked.get(node);
      if (before == null || before.silentSinceNanos() != heardNanos) {
        census.excuse(node, nowNanos - COUNTED_NANOS);
        due.add(node);
      } else {
        stillSilent.put(node, before);
        if (nowNanos - before.againNanos() >= 0) {
          dueAgain.add(node);
        }
      }
    }
    asked = stillSilent;
    due.addAll(dueAgain);
    due.stream().limit(QUESTIONS_PER_TICK).forEach(node -> ask(node, census));
  }

  private void ask(String node, Census census) {
    long heardNanos = census.heardNanos(node);
    long pauseNanos =
        Math.clamp((census.nowNanos() - heardNanos) / 4, SHORTEST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
    asked.put(node, new Asked(heardNanos, census.nowNanos() + pauseNanos));
    outbox.send(Address.member(node), ReportWanted.getDefaultInstance());
  }
}
