package io.tenure.edge.rooms;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.edge.View;
import io.tenure.edge.routing.Subscription;
import io.tenure.loop.Pacer;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Viewer;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;

/**
 * A room's part in presence: it tells the owner who is here, and hands on the owner's views. With
 * no viewer, and no hook on the object, it sends nothing.
 */
final class EdgePresence {
  private static final int FIRST_SAMPLE = 100;
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(25);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);
  private static final ByteString NO_DATA = ByteString.copyFromUtf8("null");

  private static final class State {
    ByteString data = NO_DATA;
    long updatedNanos;
    boolean isOwedView;
  }

  private final Context context;
  private final Pacer pacer;

  /** The most recently updated comes first. */
  private final SequencedMap<RoomMember, State> viewers = new LinkedHashMap<>();

  /** Since the last report, if the owner wants ids. */
  private final Set<String> joined = new LinkedHashSet<>();

  private final Set<String> left = new LinkedHashSet<>();
  private Subscription subscription;
  private boolean wantsIds;
  private boolean hasReported;
  private boolean hasNews;
  private int mostInSample = FIRST_SAMPLE;
  private Duration pause = SHORTEST_PAUSE;
  private View view;

  EdgePresence(Context context) {
    this.context = context;
    this.pacer = new Pacer(context.loop(), SHORTEST_PAUSE, this::report);
  }

  /** The owner may be a new one, or may have missed reports, so it is told everything. */
  void subscribed(Subscription subscription, boolean wantsIds, Collection<RoomMember> seats) {
    this.subscription = subscription;
    this.wantsIds = wantsIds;
    hasReported = false;
    if (wantsIds) {
      seats.stream()
          .filter(seat -> !seat.subscriber.isResponse())
          .forEach(seat -> joined.add(seat.id()));
    }
    if (wantsIds || !viewers.isEmpty()) {
      changed();
    }
  }

  void unsubscribed() {
    subscription = null;
    wantsIds = false;
    joined.clear();
    left.clear();
  }

  void add(RoomMember seat) {
    if (wantsIds && !seat.subscriber.isResponse()) {
      joined.add(seat.id());
      changed();
    }
    if (seat.subscriber.wantsViews()) {
      var state = new State();
      state.isOwedView = view != null;
      viewers.put(seat, state);
      update(seat, NO_DATA);
      catchUp(seat);
    }
  }

  void remove(RoomMember seat) {
    if (wantsIds && !seat.subscriber.isResponse() && !joined.remove(seat.id())) {
      left.add(seat.id());
    }
    if (viewers.remove(seat) != null || wantsIds) {
      changed();
    }
    if (viewers.isEmpty()) {
      // The owner will stop sending views, and this one would grow old.
      view = null;
    }
  }

  void update(RoomMember seat, ByteString data) {
    State state = viewers.get(seat);
    if (state != null) {
      state.data = data;
      state.updatedNanos = context.nanoTime();
      viewers.putFirst(seat, state);
      changed();
    }
  }

  private void changed() {
    hasNews = true;
    pacer.request();
  }

  /** Sends now whatever is new. */
  void report() {
    if (!hasNews || subscription == null) {
      return;
    }
    PresenceReport.Builder report =
        PresenceReport.newBuilder()
            .setSubscription(subscription.id())
            .setViewers(viewers.size())
            .setResumed(view != null)
            .addAllJoined(joined)
            .addAllLeft(left)
            .setWhole(!hasReported);
    viewers.entrySet().stream()
        .limit(mostInSample)
        .forEach(viewer -> report.addSample(describe(viewer.getKey(), viewer.getValue())));
    subscription.send(report.build());
    joined.clear();
    left.clear();
    hasReported = true;
    hasNews = false;
    pacer.restFor(pause);
  }

  private Viewer.Builder describe(RoomMember seat, State state) {
    return Viewer.newBuilder()
        .setId(seat.id())
        .setData(state.data)
        .setAgeMillis(NANOSECONDS.toMillis(context.nanoTime() - state.updatedNanos));
  }

  void show(PresenceView message) {
    if (message.getMostInSample() > mostInSample) {
      changed();
    }
    mostInSample = Math.max(0, message.getMostInSample());
    pause =
        Duration.ofMillis(
            Math.clamp(
                message.getPauseMillis() / 2, SHORTEST_PAUSE.toMillis(), LONGEST_PAUSE.toMillis()));
    var next = new View(message, view);
    if (!viewers.isEmpty() && next.isNews()) {
      view = next;
      viewers.forEach(this::offerView);
    }
  }

  /** A viewer that was not keeping up has missed views, of which only the last matters. */
  void catchUp(RoomMember seat) {
    State state = viewers.get(seat);
    if (state != null && state.isOwedView) {
      offerView(seat, state);
    }
  }

  private void offerView(RoomMember seat, State state) {
    state.isOwedView = !seat.subscriber.isReady();
    if (!state.isOwedView) {
      seat.subscriber.view(view);
    }
  }
}
