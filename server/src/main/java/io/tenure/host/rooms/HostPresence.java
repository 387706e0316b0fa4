package io.tenure.host.rooms;

import io.tenure.host.object.Activation;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.PresenceReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Who is on one object's sockets, by what the lanes report. It starts empty with each activation,
 * and a lane begins each subscription by saying everything, so a failover needs nothing special.
 */
public final class HostPresence {
  /** A lane that has lost its subscription is usually back by then, with the same sockets. */
  private static final long GRACE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Activation activation;
  private final Loop loop;
  private final Views views;

  /** Null if the type has no presence hook. */
  private final PresenceHook roll;

  /** The subscription under which each lane last reported. */
  private final Map<Address, Subscriptions.Id> lanes = new HashMap<>();

  public HostPresence(Activation activation, PresenceHook roll) {
    this.activation = activation;
    this.loop = activation.tenancy.shared.context().loop();
    this.views = new Views(activation);
    this.roll = roll;
  }

  /** Whether the object has yet to hear of a join or a leave. */
  public boolean isAwaited() {
    return roll != null && !roll.isEmpty();
  }

  /** Queues a turn of the hook, if one is due. */
  public void tellObject() {
    if (roll != null) {
      roll.tell();
    }
  }

  void reported(Subscriptions.Id lane, PresenceReport report) {
    lanes.put(lane.edge(), lane);
    views.reported(lane, report);
    if (roll != null) {
      roll.reported(lane.edge(), report);
    }
  }

  public void unsubscribed(Subscriptions.Id lane) {
    if (lane.equals(lanes.get(lane.edge()))) {
      views.stopSendingTo(lane.edge());
      loop.after(GRACE_NANOS, () -> giveUpOn(lane));
    }
  }

  private void giveUpOn(Subscriptions.Id lane) {
    if (lane.equals(lanes.get(lane.edge())) && !activation.isClosed()) {
      reported(lane, PresenceReport.newBuilder().setWhole(true).build());
      lanes.remove(lane.edge());
    }
  }
}
