package io.tenure.app;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives a busy host more cores. Its own loop runs the turns for as long as few are waiting, since
 * waking another thread costs more than a turn. The rest overflow to spare loops.
 *
 * <p>What those have no room for stays after all, so a host that is overloaded still shows it in
 * its own loop's delay.
 */
public final class SpareLoops implements Turns, AutoCloseable {
  private static final long OWN_BACKLOG_NANOS = Duration.ofMillis(1).toNanos() / 4;
  private static final long SPARE_BACKLOG_NANOS = Duration.ofMillis(1).toNanos();

  private final HostLoop own;
  private final List<Spare> spares;

  /** Only the host's own loop may then ask for turns. */
  public SpareLoops(HostLoop own, int count) {
    this.own = own;
    this.spares = Stream.generate(Spare::new).limit(count).toList();
  }

  @Override
  public void run(
      String kind, Supplier<Outcome> code, Consumer<Outcome> finished, Runnable abandoned) {
    choose().run(kind, code, finished, abandoned);
  }

  @Override
  public void close() {
    spares.forEach(spare -> spare.loop.close());
  }

  /** The first that has room, so that as few threads are woken as will do. */
  private Turns choose() {
    long turnNanos = own.usualTurnNanos();
    if (own.waitingTurns() * turnNanos > OWN_BACKLOG_NANOS) {
      for (Spare spare : spares) {
        if (spare.loop.waitingTurns() * turnNanos < SPARE_BACKLOG_NANOS) {
          return spare;
        }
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
