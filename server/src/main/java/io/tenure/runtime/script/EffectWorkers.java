package io.tenure.runtime.script;

import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.Environment;
import io.tenure.runtime.Failures;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Violation;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.outgoing.EffectRun;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs one bundle's effects. Most of them wait for the network, so they share one process, which is
 * started when the first needs it. Any thread may use this.
 */
final class EffectWorkers {
  private static final int MOST_BLOCKED_PROCESSES = 8;

  private final NodeProgram program;
  private final Environment environment;
  private final Semaphore roomForBlocked = new Semaphore(MOST_BLOCKED_PROCESSES);
  private final ReentrantLock lock = new ReentrantLock();
  private volatile EffectProcess shared;

  EffectWorkers(NodeProgram program, Environment environment) {
    this.program = program;
    this.environment = environment;
  }

  /** Waits for the effect's end. An interrupt aborts the effect's signal. */
  Outcome run(EffectRun run, Failures failures) {
    try {
      while (true) {
        try (EffectProcess.Attempt attempt = begin()) {
          Outcome outcome = follow(attempt, run);
          if (outcome != null) {
            return outcome;
          }
        }
      }
    } catch (InterruptedException _) {
      return new Outcome.Failed("the effect was interrupted");
    } catch (ApplicationException e) {
      return Outcome.notRun(e.getMessage());
    } catch (Throwable e) {
      return failures.outcomeOf(e, run.object());
    }
  }

  void retire() {
    EffectProcess process = shared;
    if (process != null) {
      process.endOnceIdle();
    }
  }

  private EffectProcess.Attempt begin() throws InterruptedException {
    lock.lockInterruptibly();
    try {
      EffectProcess.Attempt attempt = shared == null ? null : shared.admit();
      while (attempt == null) {
        shared = EffectProcess.watch(program.start("effects"), roomForBlocked);
        attempt = shared.admit();
      }
      return attempt;
    } finally {
      lock.unlock();
    }
  }

  /** Returns null if another effect has cost this one its process. */
  private Outcome follow(EffectProcess.Attempt attempt, EffectRun run) throws InterruptedException {
    attempt.start(run, environment.config());
    Outcome outcome = null;
    while (outcome == null) {
      try (EffectNews news = attempt.awaitNews()) {
        switch (news) {
          case EffectNews.Sent sent -> outcome = serve(sent.frame(), attempt, run);
          case EffectNews.NotRun(var detail) -> outcome = Outcome.notRun(detail);
          case EffectNews.Harm(var detail) -> throw ScriptRun.withoutTrace(new Violation(detail));
          case EffectNews.Evicted() -> {
            return null;
          }
        }
      }
    }
    return outcome;
  }

  /** Returns null if the effect goes on. */
  private static Outcome serve(Frame in, EffectProcess.Attempt attempt, EffectRun run)
      throws InterruptedException {
    String kind = in.text();
    switch (kind) {
      case "emit" -> {
        run.progress().emit(JsonEncoder.EVENTS.encode(in.jsonOrBytes()));
        attempt.send("emitted");
      }
      case "print" -> System.out.print(in.text());
      case "returned" -> {
        return new Outcome.Returned(
            ScriptRun.limited(in.utf8(), "an effect's result", Limits.VALUE_BYTES));
      }
      case "unknown" -> {
        return Outcome.notRun("this code lacks the effect");
      }
      default -> throw ScriptRun.failureIn(kind, in, List.of());
    }
    return null;
  }
}
