package io.tenure.edge.rooms;

import io.tenure.cluster.Context;
import io.tenure.cluster.Homes;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Polls the directory for a lane's rooms whose names are not in use. Such a room has only sockets
 * that may not write, so it must store nothing, and nobody can know that it is waiting.
 */
public final class UnusedNameWatch {
  private static final long PAUSE_NANOS = Duration.ofMillis(400).toNanos();

  /** However many such rooms there are, a lane asks at most 2,000 times a second. */
  private static final int MOST_POLLS_PER_TICK = 100;

  private final Context context;
  private final Homes homes;

  /** When each room is to be polled next, the earliest first. */
  private final SequencedMap<Room, Long> dueNanos = new LinkedHashMap<>();

  private final Set<Room> beingPolled = new HashSet<>();

  public UnusedNameWatch(Context context, Homes homes) {
    this.context = context;
    this.homes = homes;
  }

  void add(Room room) {
    if (!beingPolled.contains(room)) {
      dueNanos.putIfAbsent(room, context.nanoTime() + PAUSE_NANOS);
    }
  }

  void remove(Room room) {
    dueNanos.remove(room);
    beingPolled.remove(room);
  }

  public void tick() {
    for (int i = 0; i < MOST_POLLS_PER_TICK && isFirstDue(); i++) {
      Room room = dueNanos.pollFirstEntry().getKey();
      beingPolled.add(room);
      // A follower that is cut off would miss the name for good, so the leader is asked.
      homes.confirm(room.object, () -> beingPolled.contains(room), home -> polled(room, home));
    }
  }

  private boolean isFirstDue() {
    return !dueNanos.isEmpty() && context.nanoTime() - dueNanos.firstEntry().getValue() >= 0;
  }

  private void polled(Room room, int home) {
    beingPolled.remove(room);
    if (home == 0) {
      add(room);
    } else {
      room.needOwner();
    }
  }
}
