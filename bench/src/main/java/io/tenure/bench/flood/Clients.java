package io.tenure.bench.flood;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** A crowd's connections, and the open loop that offers them writes. */
final class Clients {
  private static final long TICK_MICROS = 500;
  private static final long SWEEP_MILLIS = 100;

  /** Which objects the writes go to, and by which way. */
  record Aim(List<Target> targets, double socketShare, double remoteShare) {}

  final Crowd crowd;

  private final Aim aim;
  private final List<Pool> httpByRegion;
  private final List<Line> lines = new ArrayList<>();
  private final List<SocketLine> sockets = new ArrayList<>();
  private Score score;
  private IntToDoubleFunction rateBySecond;
  private long nextDueNanos;
  private boolean offering;

  Clients(Crowd crowd, Aim aim) {
    this.crowd = crowd;
    this.aim = aim;
    httpByRegion =
        IntStream.range(0, crowd.site.regions()).mapToObj(each -> new Pool(crowd, each)).toList();
  }

  /** So many in each region. */
  Clients withConnections(int count) {
    for (Pool pool : httpByRegion) {
      for (int turn = 0; turn < count; turn++) {
        lines.add(new HttpLine(crowd, pool, crowd.site.edge(pool.region, turn)));
      }
    }
    return this;
  }

  Clients withSocket(Target target, int window) {
    Pool pool = new Pool(crowd, drawRegion(target));
    sockets.add(
        new SocketLine(crowd, pool, crowd.site.edge(pool.region, sockets.size()), target, window));
    lines.add(sockets.getLast());
    return this;
  }

  /** A millisecond apart, so that no edge's queue of new connections overflows. */
  void open() {
    for (int index = 0; index < lines.size(); index++) {
      crowd.loop.schedule(lines.get(index)::open, index, TimeUnit.MILLISECONDS);
    }
    crowd.loop.scheduleWithFixedDelay(this::sweep, 0, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
  }

  boolean areReady() {
    return lines.stream().allMatch(Line::isReady);
  }

  boolean areDone() {
    return !offering && crowd.unsettled() == 0;
  }

  Score score() {
    return score;
  }

  void play(Score into, IntToDoubleFunction rate) {
    score = into;
    rateBySecond = rate;
    nextDueNanos = into.startNanos;
    offering = !aim.targets().isEmpty();
    drawNextDue();
    offerWhatIsDue();
  }

  private void offerWhatIsDue() {
    long nowNanos = crowd.nowNanos();
    while (offering && nextDueNanos <= nowNanos) {
      offer();
      drawNextDue();
    }
    if (offering) {
      crowd.loop.schedule(this::offerWhatIsDue, TICK_MICROS, TimeUnit.MICROSECONDS);
    }
  }

  private void drawNextDue() {
    double gapSeconds = crowd.random.nextExponential() / rateBySecond.applyAsDouble(dueSecond());
    nextDueNanos += (long) (Math.min(gapSeconds, score.seconds) * Score.SECOND_NANOS);
    offering &= dueSecond() < score.seconds;
  }

  private int dueSecond() {
    return (int) ((nextDueNanos - score.startNanos) / Score.SECOND_NANOS);
  }

  private void offer() {
    if (!sockets.isEmpty() && crowd.random.nextDouble() < aim.socketShare()) {
      SocketLine socket = sockets.get(crowd.random.nextInt(sockets.size()));
      crowd.offer(socket.target, socket.pool, score, nextDueNanos);
    } else {
      Target target = aim.targets().get(crowd.random.nextInt(aim.targets().size()));
      crowd.offer(target, httpByRegion.get(drawRegion(target)), score, nextDueNanos);
    }
  }

  private int drawRegion(Target target) {
    int regions = httpByRegion.size();
    boolean remote = regions > 1 && crowd.random.nextDouble() < aim.remoteShare();
    return remote ? (target.home + crowd.random.nextInt(1, regions)) % regions : target.home;
  }

  private void sweep() {
    httpByRegion.forEach(Pool::dropExpired);
    sockets.forEach(socket -> socket.pool.dropExpired());
  }
}
