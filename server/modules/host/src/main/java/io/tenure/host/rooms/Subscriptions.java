package io.tenure.host.rooms;

import io.micrometer.core.instrument.Gauge;
import io.tenure.cluster.Context;
import io.tenure.host.state.EdgeQuotas;
import io.tenure.host.turn.TenancyView;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Order;
import io.tenure.wire.Outbox;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Unsubscribe;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The edges' subscriptions to this host's objects. A subscription also orders the calls from that
 * edge's sockets: they are taken only in an unbroken sequence, and only while it lasts.
 */
public final class Subscriptions {
  /**
   * Every call of a socket looks one up, and a record's own methods are slow where they are cold.
   */
  public record Id(Address edge, long number) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof Id id
          && number == id.number
          && (edge == id.edge || edge.equals(id.edge));
    }

    @Override
    public int hashCode() {
      return 31 * edge.node().hashCode() + Long.hashCode(number);
    }
  }

  /** Roughly what the records of one subscription take. */
  private static final int OVERHEAD_BYTES = 200;

  /** One subscription, from its start to its end. */
  public static final class State {
    private final RoomOwner activation;

    /** With the gateway through which it began. */
    private final Address edge;

    private final long number;

    /** One that this host has started later has a higher one. */
    private final long serial;

    private long lastCall;
    private long lastMessage;
    private boolean refusesCalls;
    private boolean hasEnded;

    /** What its last report has left the host holding. */
    private long presenceBytes;

    private State(Id id, long serial, RoomOwner activation) {
      this.serial = serial;
      this.edge = id.edge();
      this.number = id.number();
      this.activation = activation;
    }

    public boolean hasEnded() {
      return hasEnded;
    }
  }

  public final RecentCloses recentCloses;

  private final Outbox outbox;
  private final Loop loop;
  private final EdgeQuotas quotas;
  private final Map<Id, State> all = new LinkedHashMap<>();
  private long started;

  public Subscriptions(Context context, EdgeQuotas quotas) {
    this.loop = context.loop();
    this.quotas = quotas;
    this.outbox = context.outbox();
    this.recentCloses = new RecentCloses(context::nanoTime);
    Gauge.builder("tenure.host.subscriptions", all::size).register(context.meters());
  }

  /** Returns false if the edge has used up its quota. */
  public boolean start(Address edge, Call call, RoomOwner activation) {
    remove(new Id(edge, call.getSubscribe().getReplaces()));
    var id = new Id(edge, call.getId());
    remove(id);
    if (!quotas.hasRoomFor(id.edge(), OVERHEAD_BYTES)) {
      return false;
    }
    quotas.charge(id.edge(), OVERHEAD_BYTES);
    all.put(id, new State(id, ++started, activation));
    activation.subscribed(id);
    return true;
  }

  public void reported(Address edge, PresenceReport report) {
    var id = new Id(edge, report.getSubscription());
    State state = all.get(id);
    if (state == null || state.activation.audience().hasNewerReport(edge, state.serial)) {
      return;
    }
    if (quotas.hasRoomFor(state.edge, HostPresence.mostBytesAddedBy(report))) {
      long bytes = state.activation.audience().reported(id, state.serial, report);
      quotas.charge(state.edge, bytes - state.presenceBytes);
      state.presenceBytes = bytes;
    } else {
      end(id);
    }
  }

  /**
   * Returns null unless this call is the next of its subscription, which then ends.
   *
   * @param likely null, or one that saves the search if it is the call's
   */
  public State takeInOrder(Address edge, Call call, State likely) {
    boolean isLikely =
        likely != null
            && likely.number == call.subscription()
            && likely.edge.equals(edge)
            && !likely.hasEnded;
    State state = isLikely ? likely : all.get(new Id(edge, call.subscription()));
    if (state != null && !state.refusesCalls && call.number() == state.lastCall + 1) {
      state.lastCall++;
      return state;
    }
    end(new Id(edge, call.subscription()));
    return null;
  }

  /** Lets the edge see a gap. One that has ended gets a number that follows no other. */
  long nextMessageNumber(Id id) {
    State state = all.get(id);
    return state == null ? Long.MAX_VALUE : ++state.lastMessage;
  }

  /**
   * The edge will resend this call, so no later one may run first. Unlike {@link #end}, this starts
   * no turn of the object, whose tenancy may be in the middle of ending.
   */
  public void refuseFurtherCalls(Address edge, Order order) {
    State state = all.get(new Id(edge, order.getSubscription()));
    if (state != null) {
      state.refusesCalls = true;
    }
  }

  public void pace(Id id, int eventsPerSecond) {
    State state = all.get(id);
    if (state != null) {
      state.activation.paceAsked(id, eventsPerSecond);
    }
  }

  /** The edge has ended it. */
  public void remove(Id id) {
    State state = all.remove(id);
    if (state != null) {
      state.hasEnded = true;
      state.activation.unsubscribed(id);
      quotas.charge(state.edge, -OVERHEAD_BYTES);
      long keptBytes = state.presenceBytes;
      if (keptBytes > 0) {
        loop.after(HostPresence.GRACE_NANOS, () -> quotas.charge(state.edge, -keptBytes));
      }
    }
  }

  /** Ends it, and tells the edge, which will subscribe again. */
  public void end(Id id) {
    remove(id);
    outbox.send(id.edge(), Unsubscribe.newBuilder().setSubscription(id.number()).build());
  }

  /** Events to this node may have been lost, and it cannot tell unless another follows. */
  public void endAllOf(String node) {
    endIf(edge -> edge.node().equals(node) || edge.gateway().equals(node));
  }

  /** The same for one lane, whose gateway says that it may have lost messages. */
  public void endAllFrom(Address lane) {
    endIf(edge -> edge.equals(lane) && edge.gateway().equals(lane.gateway()));
  }

  private void endIf(Predicate<Address> isAffected) {
    all.keySet().stream().filter(id -> isAffected.test(id.edge())).toList().forEach(this::end);
  }

  public List<Address> edgesOf(TenancyView tenancy) {
    return all.entrySet().stream()
        .filter(entry -> entry.getValue().activation.tenancy().equals(tenancy))
        .map(entry -> entry.getKey().edge())
        .distinct()
        .toList();
  }
}
