package io.tenure.raft;

import io.tenure.loop.Drain;
import io.tenure.loop.Loop;
import io.tenure.raft.core.Raft;

/** Keeps a replica's Raft moving: one flush for all the inputs of a pass, and its timers. */
final class Pump {
  private final Engine engine;
  private final Loop loop;
  private final Drain drain;
  private final Runnable flushing = this::flush;
  private boolean isBeating;
  private boolean isAlarmSet;
  private long alarmNanos;
  private boolean awaitsCompany;
  private boolean hasCompany;

  Pump(Engine engine) {
    this.engine = engine;
    this.loop = engine.context.loop();
    this.drain =
        new Drain(
            loop,
            () -> {
              engine.latch.guard(flushing);
              return false;
            });
  }

  /** Any thread may call this. */
  void flushSoon() {
    drain.schedule();
  }

  private void flush() {
    Raft raft = engine.raft;
    long nowNanos = loop.nanoTime();
    if (engine.proposals.hasUntaken() && areProposalsDue(nowNanos)) {
      engine.proposals.passTo(raft::propose);
    }
    long waitNanos = raft.flush(nowNanos);
    engine.intake.noteWhatIsHeld();
    if (waitNanos != Raft.NEVER && (!isAlarmSet || nowNanos + waitNanos - alarmNanos < 0)) {
      setAlarm(nowNanos + waitNanos, waitNanos);
    }
    if (!isBeating && !raft.isFollower()) {
      isBeating = true;
      loop.nextTick(
          engine.electionNanos / Raft.BEATS_PER_ELECTION_TIMEOUT, () -> engine.run(this::beat));
    }
  }

  private boolean areProposalsDue(long nowNanos) {
    EntryCompany company = engine.context.shared().company();
    if (!engine.proposals.mayWaitForCompany()) {
      company.entryLeaves(nowNanos);
    } else if (hasCompany) {
      hasCompany = false;
    } else if (!awaitsCompany) {
      awaitsCompany =
          company.tryToAwait(
              () -> engine.execute(this::companyHasCome), engine.raft.patienceNanos(), nowNanos);
    }
    return !awaitsCompany;
  }

  private void companyHasCome() {
    awaitsCompany = false;
    hasCompany = true;
  }

  private void setAlarm(long dueNanos, long waitNanos) {
    isAlarmSet = true;
    alarmNanos = dueNanos;
    loop.after(waitNanos, () -> engine.run(() -> isAlarmSet &= alarmNanos != dueNanos));
  }

  private void beat() {
    isBeating = false;
    engine.raft.beat(loop.nanoTime());
  }
}
