package io.tenure.app;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives a busy host more cores. Waking another thread costs as much as a turn, so turns go to a
 * spare loop only by the handful. Those that make up no handful run on the host's own loop.
 *
 * <p>What the spare loops have no room for stays after all, so a host that is overloaded still
 * shows it in its own loop's delay.
 */
public final class SpareLoops implements Turns, AutoCloseable {
  private static final long HANDFUL_NANOS = Duration.ofMillis(1).toNanos() / 5;
  private static final long SPARE_BACKLOG_NANOS = Duration.ofMillis(1).toNanos();

  private final HostLoop own;
  private final List<Spare> spares;

  /** Each starts one turn on the loop that it is given. */
  private final List<Consumer<Turns>> gathered = new ArrayList<>();

  private boolean restIsScheduled;

  /** Only the host's own loop may then ask for turns. */
  public SpareLoops(HostLoop own, int count) {
    this.own = own;
    this.spares = Stream.generate(Spare::new).limit(count).toList();
  }

  @Override
  public void run(
      String kind, Supplier<Outcome> code, Consumer<Outcome> finished, Runnable abandoned) {
    if (spares.isEmpty() || own.waitingTurns() == 0) {
      own.run(kind, code, finished, abandoned);
      return;
    }
    gathered.add(loop -> loop.run(kind, code, finished, abandoned));
    if (gathered.size() * own.usualTurnNanos() >= HANDFUL_NANOS) {
      startGatheredOn(choose());
    } else if (!restIsScheduled) {
      restIsScheduled = true;
      own.execute(this::startRest);
    }
  }

  @Override
  public void close() {
    spares.forEach(spare -> spare.loop.close());
  }

  private void startRest() {
    restIsScheduled = false;
    startGatheredOn(own);
  }

  private void startGatheredOn(Turns loop) {
    gathered.forEach(turn -> turn.accept(loop));
    gathered.clear();
  }

  /** The first that has room, so that as few threads are woken as will do. */
  private Turns choose() {
    for (Spare spare : spares) {
      if (spare.loop.waitingTurns() * own.usualTurnNanos() < SPARE_BACKLOG_NANOS) {
        return spare;
      }
    }
    return own;
  }

  private final class Spare implements Turns {
    final HostLoop loop = new HostLoop("host-spare");
    private List<Runnable> reports = new ArrayList<>();

    @Override
    public void run(
        String kind, Supplier<Outcome> code, Consumer<Outcome> finished, Runnable abandoned) {
      loop.run(
          kind, code, outcome -> report(() -> finished.accept(outcome)), () -> report(abandoned));
    }

    /** The turns that are waiting now report together, and so wake the host's loop once. */
    private void report(Runnable report) {
      if (reports.isEmpty()) {
        loop.execute(this::sendReports);
      }
      reports.add(report);
    }

    private void sendReports() {
      List<Runnable> sent = reports;
      reports = new ArrayList<>();
      own.execute(() -> sent.forEach(Runnable::run));
    }
  }
}
