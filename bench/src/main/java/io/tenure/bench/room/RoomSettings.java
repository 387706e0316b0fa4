package io.tenure.bench.room;

import io.tenure.bench.workload.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The settings of a room, which {@code room.properties} explains. */
record RoomSettings(
    int sockets,
    Duration join,
    int socketsPerThread,
    int history,
    double postsPerSecond,
    int medianBytes,
    int p99Bytes,
    List<Phase> phases) {

  static final long ON_ITS_WAY_NANOS = 1_000_000_000;

  enum Kind {
    JOINING,
    STEADY,
    OWNER_KILLED,
    EDGE_KILLED;

    boolean isKill() {
      return this == OWNER_KILLED || this == EDGE_KILLED;
    }
  }

  record Phase(Kind kind, Duration length) {}

  static RoomSettings of(Settings settings) {
    List<Phase> phases = new ArrayList<>();
    phases.add(new Phase(Kind.JOINING, settings.duration("warm-up")));
    phases.add(new Phase(Kind.STEADY, settings.duration("duration")));
    for (String victim : settings.text("kill").split(",", -1)) {
      switch (victim) {
        case "owner" -> phases.add(new Phase(Kind.OWNER_KILLED, settings.duration("aftermath")));
        case "edge" -> phases.add(new Phase(Kind.EDGE_KILLED, settings.duration("aftermath")));
        case "none" -> {}
        default -> throw new IllegalArgumentException("kill must be none, owner or edge");
      }
    }
    return new RoomSettings(
        settings.count("sockets", 1),
        settings.duration("join"),
        settings.count("sockets.per-thread", 1),
        settings.count("history", 1),
        settings.count("posts", 1),
        settings.count("payload.median", 1),
        settings.count("payload.p99", 1),
        List.copyOf(phases));
  }

  /** How much of a phase's time counts with it, rather than with a kill that follows. */
  long countedNanos(int phase) {
    boolean killFollows = phase + 1 < phases.size() && phases.get(phase + 1).kind().isKill();
    return phases.get(phase).length().toNanos() - (killFollows ? ON_ITS_WAY_NANOS : 0);
  }

  /** How long after the start a phase begins; past the last one, the end. */
  long offsetNanos(int phase) {
    return phases.stream().limit(phase).mapToLong(each -> each.length().toNanos()).sum();
  }
}
