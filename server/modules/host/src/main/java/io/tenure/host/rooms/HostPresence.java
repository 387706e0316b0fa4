package io.tenure.host.rooms;

import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Viewer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Who is on one object's sockets, by what the lanes report. It starts empty with each activation,
 * and a lane begins each subscription by saying everything, so a failover needs nothing special.
 */
public final class HostPresence {
  /** A lane that has lost its subscription is usually back by then, with the same sockets. */
  static final long GRACE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Roughly what a socket's id takes in the sets that it is in, or a viewer beside its data. */
  private static final int BYTES_PER_SOCKET = 200;

  private record Reporter(Subscriptions.Id id, long serial) {}

  private final RoomOwner activation;
  private final Loop loop;
  private final Views views;

  /** Null if the type has no presence hook. */
  private final PresenceHook roll;

  /** The subscription under which each lane last reported. */
  private final Map<Address, Reporter> lanes = new HashMap<>();

  public HostPresence(RoomOwner activation, PresenceHook roll) {
    this.activation = activation;
    this.loop = activation.tenancy().context().loop();
    this.views = new Views(activation);
    this.roll = roll;
  }

  /** Null if the type has none. */
  public PresenceHook hook() {
    return roll;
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

  static long mostBytesAddedBy(PresenceReport report) {
    return bytesOf(report, report.getJoinedCount());
  }

  private static long bytesOf(PresenceReport report, long ids) {
    return (ids + report.getSampleCount()) * BYTES_PER_SOCKET
        + report.getSampleList().stream().mapToLong(Viewer::getSerializedSize).sum();
  }

  /**
   * Whether the lane has reported under a later subscription. Two subscriptions may take different
   * gateways, so the last words of one can arrive after the first of the next.
   */
  boolean hasNewerReport(Address lane, long serial) {
    Reporter latest = lanes.get(lane);
    return latest != null && latest.serial() > serial;
  }

  /** Returns how many bytes are now held for this lane. */
  long reported(Subscriptions.Id lane, long serial, PresenceReport report) {
    lanes.put(lane.edge(), new Reporter(lane, serial));
    return take(lane, report);
  }

  private long take(Subscriptions.Id lane, PresenceReport report) {
    views.reported(lane, report);
    return bytesOf(report, roll == null ? 0 : roll.reported(lane.edge(), report));
  }

  public void unsubscribed(Subscriptions.Id lane) {
    if (isLatestReporter(lane)) {
      views.stopSendingTo(lane.edge());
      loop.after(GRACE_NANOS, () -> giveUpOn(lane));
    }
  }

  private boolean isLatestReporter(Subscriptions.Id lane) {
    Reporter latest = lanes.get(lane.edge());
    return latest != null && latest.id().equals(lane);
  }

  private void giveUpOn(Subscriptions.Id lane) {
    if (isLatestReporter(lane) && !activation.isClosed()) {
      take(lane, PresenceReport.newBuilder().setWhole(true).build());
      lanes.remove(lane.edge());
    }
  }
}
