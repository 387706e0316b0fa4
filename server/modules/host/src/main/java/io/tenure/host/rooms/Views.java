package io.tenure.host.rooms;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.cluster.Context;
import io.tenure.loop.Pacer;
import io.tenure.wire.Address;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Viewer;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Merges the lanes' samples into one view of a room, and sends it to each lane that has viewers.
 *
 * <p>Everybody's cursor to everybody would grow with the square of the room. So a view holds only
 * the most recently updated, and a bigger room gets smaller views less often.
 */
final class Views {
  private static final int LARGEST_SAMPLE = 100;
  private static final int SMALLEST_SAMPLE = 10;
  private static final int SAMPLE_TIMES_VIEWERS = 200_000;

  /** What one room's views may cost all of its edges together. */
  private static final long BYTES_PER_MILLI = 32_000;

  /** A write to a socket costs something however little it carries. */
  private static final int WRITE_COST_BYTES = 1000;

  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(50);

  /** After a failover the lanes come back one by one, which should not look like an exodus. */
  private static final Duration WAIT_FOR_OTHER_LANES = Duration.ofSeconds(1);

  private record Update(Viewer viewer, long atNanos) {}

  private static final class Lane {
    /** Null while it is not subscribed. */
    Subscriptions.Id subscription;

    int viewers;
    List<Update> sample;
    PresenceView lastSent;
  }

  private final RoomOwner activation;
  private final Context context;
  private final Pacer pacer;
  private final Map<Address, Lane> lanes = new LinkedHashMap<>();
  private boolean hasHeard;

  Views(RoomOwner activation) {
    this.activation = activation;
    this.context = activation.tenancy().context();
    this.pacer = new Pacer(context.loop(), SHORTEST_PAUSE, this::send);
  }

  void reported(Subscriptions.Id from, PresenceReport report) {
    if (report.getViewers() <= 0) {
      if (lanes.remove(from.edge()) != null) {
        pacer.request();
      }
      return;
    }
    if (!hasHeard && report.getResumed()) {
      pacer.restFor(WAIT_FOR_OTHER_LANES);
    }
    hasHeard = true;
    Lane lane = lanes.computeIfAbsent(from.edge(), _ -> new Lane());
    lane.subscription = from;
    lane.viewers = report.getViewers();
    lane.sample = report.getSampleList().stream().map(this::dated).toList();
    if (!report.getResumed()) {
      lane.lastSent = null;
    }
    pacer.request();
  }

  /** Its viewers still count. */
  void stopSendingTo(Address edge) {
    Lane lane = lanes.get(edge);
    if (lane != null) {
      lane.subscription = null;
      lane.lastSent = null;
    }
  }

  private Update dated(Viewer viewer) {
    long atNanos = context.nanoTime() - MILLISECONDS.toNanos(viewer.getAgeMillis());
    return new Update(viewer.toBuilder().clearAgeMillis().build(), atNanos);
  }

  private void send() {
    if (lanes.isEmpty() || activation.isClosed()) {
      return;
    }
    if (!activation.tenancy().isValid()) {
      pacer.request();
      return;
    }
    PresenceView view = merge();
    for (Lane lane : lanes.values()) {
      if (lane.subscription != null && !view.equals(lane.lastSent)) {
        lane.lastSent = view;
        context
            .outbox()
            .send(
                lane.subscription.edge(),
                view.toBuilder().setSubscription(lane.subscription.number()).build());
        pacer.restFor(Duration.ofMillis(view.getPauseMillis()));
      }
    }
  }

  private PresenceView merge() {
    long reported = lanes.values().stream().mapToLong(lane -> lane.viewers).sum();
    int viewers = (int) Math.min(reported, Integer.MAX_VALUE);
    int most = Math.clamp(SAMPLE_TIMES_VIEWERS / viewers, SMALLEST_SAMPLE, LARGEST_SAMPLE);
    long nowNanos = context.nanoTime();
    List<Viewer> sample =
        lanes.values().stream()
            .flatMap(lane -> lane.sample.stream())
            .sorted(Comparator.comparingLong(update -> nowNanos - update.atNanos()))
            .limit(most)
            .map(Update::viewer)
            // So that the same viewers make an equal view.
            .sorted(Comparator.comparing(Viewer::getId))
            .toList();
    long bytes = WRITE_COST_BYTES + sample.stream().mapToLong(Viewer::getSerializedSize).sum();
    return PresenceView.newBuilder()
        .setViewers(viewers)
        .addAllSample(sample)
        .setMostInSample(most)
        .setPauseMillis(
            (int) Math.max(SHORTEST_PAUSE.toMillis(), viewers * bytes / BYTES_PER_MILLI))
        .build();
  }
}
