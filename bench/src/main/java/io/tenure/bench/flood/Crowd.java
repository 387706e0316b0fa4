package io.tenure.bench.flood;

import io.netty.channel.EventLoop;
import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.scenario.Errands;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.scenario.WrongAnswers;
import java.time.InstantSource;
import java.util.random.RandomGenerator;

/** How clients of one kind behave on one event loop: when they retry, and when they give up. */
final class Crowd {
  record Manners(int attempts, long patienceNanos) {}

  final Site site;
  final EventLoop loop;
  final WrongAnswers wrong;
  final RandomGenerator random;
  final FrameReader frames = new FrameReader();

  private final Manners manners;
  private final InstantSource wallClock;
  private long unsettled;

  Crowd(
      Site site,
      EventLoop loop,
      Manners manners,
      WrongAnswers wrong,
      InstantSource wallClock,
      RandomGenerator random) {
    this.site = site;
    this.loop = loop;
    this.manners = manners;
    this.wrong = wrong;
    this.wallClock = wallClock;
    this.random = random;
  }

  long nowNanos() {
    return loop.ticker().nanoTime();
  }

  long unsettled() {
    return unsettled;
  }

  void offer(Target target, Pool pool, Score score, long dueNanos) {
    unsettled++;
    score.at(dueNanos).lateness.record(nowNanos() - dueNanos);
    long floorNanos = site.geography().writeFloorNanos(pool.region, target.home);
    pool.send(new Write(target, score, dueNanos, floorNanos));
  }

  void attempt(Write write, Line line) {
    // Under its old key, a retry would hide a refusal that had been applied after all.
    if (!write.inDoubt) {
      write.key = drawKey();
      write.known = write.target.highest();
    }
    write.sentNanos = nowNanos();
    Score.Span now = write.score.at(write.sentNanos);
    now.firstAttempts += write.attempts++ == 0 ? 1 : 0;
    now.attempts++;
    line.send(write);
  }

  void answered(Write write, Answer answer, Line line) {
    if (answer.isAcknowledgement()) {
      acknowledged(write, answer.value);
      line.pool.free(line);
      return;
    }
    long nowNanos = nowNanos();
    write.inDoubt |= answer.mayBeApplied();
    if (answer.isRefusal()) {
      write.score.at(nowNanos).refusals.record(nowNanos - write.sentNanos);
    } else {
      write.score.at(nowNanos).otherErrors++;
    }
    if (write.attempts < manners.attempts() && !hasExpired(write)) {
      attempt(write, line);
    } else {
      giveUp(write);
      line.pool.free(line);
    }
  }

  private void acknowledged(Write write, int value) {
    unsettled--;
    try {
      write.target.acknowledged(value, write.known);
    } catch (WrongAnswer e) {
      wrong.add(e.getMessage());
    }
    long nowNanos = nowNanos();
    if (hasExpired(write)) {
      write.score.at(nowNanos).late++;
      write.score.at(write.dueNanos).aboveFloor.fail();
    } else {
      write.score.at(nowNanos).good++;
      write
          .score
          .at(write.dueNanos)
          .aboveFloor
          .record(nowNanos - write.dueNanos - write.floorNanos);
    }
  }

  /** Its connection closed. */
  void lost(Write write) {
    write.inDoubt = true;
    write.score.at(nowNanos()).otherErrors++;
    giveUp(write);
  }

  boolean hasExpired(Write write) {
    return nowNanos() - write.dueNanos > manners.patienceNanos();
  }

  void giveUp(Write write) {
    unsettled--;
    write.score.at(write.dueNanos).aboveFloor.fail();
    if (write.inDoubt) {
      write.target.leftInDoubt();
    }
  }

  private String drawKey() {
    return Errands.timedKey(wallClock, random);
  }
}
