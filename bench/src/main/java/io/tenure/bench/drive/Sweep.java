package io.tenure.bench.drive;

import io.tenure.bench.check.Ledger;
import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.workload.Population;
import io.tenure.bench.workload.Request;
import io.tenure.bench.workload.Request.Target;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Set-up's closed loop: creates or reads a range of objects, from their home regions. It works on
 * more objects at once while answers come quickly, and on fewer when they are slow or refused.
 */
final class Sweep implements Call.Owner {
  private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Calls pile up at the slowest host, and one may be refused many times while others get in. */
  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final int SMALLEST_WINDOW = 16;

  private final Lane lane;
  private final Population population;
  private final boolean creating;
  private final AtomicInteger cursor;
  private final int end;
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private double window = SMALLEST_WINDOW;
  private int busy;

  private Sweep(Lane lane, boolean creating, AtomicInteger cursor, int end) {
    this.lane = lane;
    this.population = lane.plan().population();
    this.creating = creating;
    this.cursor = cursor;
    this.end = end;
  }

  /** All lanes take their objects from the one {@code cursor}. Reads go round the active ones. */
  static CompletableFuture<Void> start(Lane lane, boolean creating, AtomicInteger cursor, int end) {
    Sweep sweep = new Sweep(lane, creating, cursor, end);
    sweep.fillWindow();
    return sweep.finished;
  }

  private void fillWindow() {
    while (busy < window && !finished.isDone()) {
      int turn = cursor.getAndUpdate(next -> Math.min(next + 1, end));
      if (turn == end) {
        break;
      }
      busy++;
      int active = lane.plan().workload().census().active();
      send(creating ? new Ledger(turn, 0) : lane.plan().ledgers().of(turn % active));
    }
    if (busy == 0) {
      finished.complete(null);
    }
  }

  private void send(Ledger ledger) {
    int object = ledger.object();
    Target target = creating ? Target.NEW : Target.ACTIVE;
    Request request =
        new Request(0, object, target, creating, population.client(object, 1), Request.OVER_HTTP);
    lane.submit(new Call(request, ledger, this, lane.nowNanos(), TIMEOUT_NANOS));
  }

  @Override
  public void answered(Call call, long epoch) {
    int object = call.request.object();
    lane.plan().ledgers().noteEpoch(object, epoch);
    if (!creating) {
      call.ledger.settle();
    }
    boolean strained = call.attempts > 1 || lane.nowNanos() - call.dueNanos > SLOW_NANOS;
    int connections = lane.plan().workload().connections() / lane.share().count();
    double largest = Math.max(SMALLEST_WINDOW, connections);
    window = Math.clamp(window + (strained ? -0.5 : 0.25), SMALLEST_WINDOW, largest);
    if (creating && call.ordinal < population.initialWrites(object)) {
      send(call.ledger);
    } else {
      busy--;
    }
    fillWindow();
  }

  @Override
  public void failed(Call call) {
    List<String> wrong = lane.recorder().tally().wrongExamples();
    String path = population.path(call.request.object());
    finished.completeExceptionally(
        wrong.isEmpty()
            ? new IllegalStateException("set-up got no answer from " + path)
            : new WrongAnswer(wrong.getFirst()));
  }
}
