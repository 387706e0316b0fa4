package io.tenure.runtime.script;

import com.google.protobuf.ByteString;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.Environment;
import io.tenure.runtime.Failures;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Violation;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.EffectSteps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs one bundle's effects. Most of them wait for the network, so they share one process, which is
 * started when the first needs it. Those of a name that has once cost the others their process
 * share a second one. Any thread may use this.
 */
final class EffectWorkers {
  private static final int MOST_BLOCKED_PROCESSES = 8;

  private final NodeProgram program;
  private final Environment environment;
  private final Semaphore roomForBlocked = new Semaphore(MOST_BLOCKED_PROCESSES);
  private final ReentrantLock lock = new ReentrantLock();

  /** The names of the effects that have blocked or ended a process. */
  private final Set<String> unruly = ConcurrentHashMap.newKeySet();

  /** By whether it is for the unruly ones. */
  private final Map<Boolean, EffectProcess> shared = new ConcurrentHashMap<>();

  EffectWorkers(NodeProgram program, Environment environment) {
    this.program = program;
    this.environment = environment;
  }

  /** Waits for the effect's end. An interrupt aborts the effect's signal. */
  Outcome run(EffectRun run, Failures failures) {
    try {
      while (true) {
        try (EffectProcess.Attempt attempt = begin(run.effect().className())) {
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
    shared.values().forEach(EffectProcess::endOnceIdle);
  }

  private EffectProcess.Attempt begin(String effectName) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      boolean isUnruly = unruly.contains(effectName);
      EffectProcess process = shared.get(isUnruly);
      EffectProcess.Attempt attempt = process == null ? null : process.admit(effectName);
      while (attempt == null) {
        process = EffectProcess.watch(program.start("effects"), roomForBlocked, unruly::add);
        shared.put(isUnruly, process);
        attempt = process.admit(effectName);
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
            run.progress().startsAgain();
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
      case "findStep" -> {
        String name = EffectSteps.checkedName(in.text());
        Frame.Builder answer = attempt.frame("step").add(name);
        EffectSteps.await(run.progress().steps().find(name)).ifPresent(answer::add);
        attempt.send(answer);
      }
      case "write" -> {
        var _ =
            run.progress()
                .write(in.decoded())
                .thenAccept(isRead -> attempt.send(attempt.frame("written").add(isRead)));
      }
      case "saveStep" -> saveStep(in.text(), in.utf8(), attempt, run);
      case "print" -> System.out.print(in.text());
      case "returned" -> {
        return new Outcome.Returned(
            ScriptRun.limited(in.utf8(), "an effect's result", Limits.VALUE_BYTES));
      }
      case "unknown" -> {
        return Outcome.notRun("this code lacks the effect");
      }
      case "unreadable" -> {
        return Outcome.notRun(Limits.shorten(in.text()));
      }
      default -> throw ScriptRun.failureIn(kind, in, List.of());
    }
    return null;
  }

  /** It does not wait, so that steps which end together share a commit. */
  private static void saveStep(
      String name, ByteString result, EffectProcess.Attempt attempt, EffectRun run)
      throws InterruptedException {
    ScriptRun.limited(result, "the result of the step '" + name + "'", Limits.VALUE_BYTES);
    var _ =
        run.progress()
            .steps()
            .save(name, result)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    attempt.send(attempt.frame("step").add(name));
                  } else if (failure instanceof Violation) {
                    attempt.fail(failure.getMessage());
                  }
                });
  }
}
