package io.tenure.bench.drive;

import io.tenure.bench.check.Ledger;
import io.tenure.bench.check.Subscription;
import io.tenure.bench.report.Count;
import io.tenure.bench.workload.Seating.Seat;
import io.tenure.bench.workload.Type;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One client's WebSocket. If it is lost, it connects again and resumes after its last event. */
final class Socket implements WebSocketFraming.Listener {
  final Seat seat;
  final Type type;
  final Ledger ledger;
  Subscription subscription;

  private final Lane lane;
  // Not Netty's map of ints, where removing one of a run of ids takes as long as the run is.
  private final Map<Integer, Call> calls = new LinkedHashMap<>();
  private HttpPool pool;
  private URI edge;
  private WebSocketFraming framing;
  private Runnable onFirstHello;
  private boolean greeted;
  private boolean left;

  /** The calls that wait while it reconnects at once, or null. */
  private List<Call> held;

  private int lastId;

  Socket(Lane lane, Seat seat) {
    this.lane = lane;
    this.seat = seat;
    this.type = lane.plan().population().type(seat.object());
    this.ledger = lane.plan().ledgers().of(seat.object());
  }

  /** The edge that it last connected to, or null. */
  URI edge() {
    return edge;
  }

  void open(Runnable onFirstHello) {
    this.onFirstHello = onFirstHello;
    subscription = new Subscription(ledger, type.hasEvents());
    connect("");
  }

  /** Like {@link #open}, for a room that is being written to. */
  void join(Runnable onFirstHello) {
    this.onFirstHello = onFirstHello;
    subscription = Subscription.joining(ledger);
    connect("");
  }

  /** Closes it for good, and returns whether it was ever greeted. */
  boolean leave() {
    left = true;
    framing.close();
    return onFirstHello == null;
  }

  private void connect(String query) {
    if (left) {
      return;
    }
    Plan plan = lane.plan();
    pool = lane.pools().anyInService(seat.region());
    edge = pool.edge();
    String path = "/v1/objects/" + plan.population().path(seat.object()) + query;
    String home = plan.geography().name(plan.population().home(seat.object()));
    framing = new WebSocketFraming(lane, edge, path, home, this);
  }

  /** Moves if the other clients of its edge have. */
  void followPool(Duration within) {
    if (!edge.equals(pool.edge())) {
      lane.runWithin(within, framing::close);
    }
  }

  void greeted() {
    greeted = true;
    if (held != null) {
      held.stream().filter(call -> !call.done).forEach(this::send);
      held = null;
    }
    if (onFirstHello != null) {
      Runnable once = onFirstHello;
      onFirstHello = null;
      once.run();
    }
  }

  void send(Call call) {
    if (!greeted && held != null) {
      call.stage = Call.Stage.CONNECTING;
      held.add(call);
      return;
    }
    if (!greeted) {
      lane.retry(call, 0, "its socket was not open");
      return;
    }
    call.stage = Call.Stage.SENT;
    calls.put(++lastId, call);
    framing.sendText(lane.encoder().socketFrame(call, lastId, lane.scratch().out()));
  }

  /** The call that an answer belongs to, or null if there is none. */
  Call takeCall(int id) {
    return calls.remove(id);
  }

  @Override
  public void text(byte[] bytes, int from, int length) {
    lane.frames().read(this, bytes, from, length);
  }

  @Override
  public void closed(Throwable refusal) {
    if (left || lane.loop().isShuttingDown()) {
      return;
    }
    if (refusal != null) {
      lane.pools().balancer.refusedBy(edge);
    }
    if (greeted) {
      lane.recorder().count(Count.SOCKETS_LOST, lane.nowNanos());
    }
    // An edge that stops by itself has already spread its sockets' leaving over time.
    boolean isPrompt = greeted && lane.pools().survives(edge);
    greeted = false;
    calls.values().forEach(call -> lane.retry(call, 0, "its socket closed"));
    calls.clear();
    Runnable again = () -> connect(onFirstHello == null ? "?after=" + subscription.lastSeq() : "");
    if (isPrompt) {
      held = new ArrayList<>();
      again.run();
    } else {
      lane.runSoon(again);
    }
  }
}
