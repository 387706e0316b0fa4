package io.tenure.runtime.script;

import io.tenure.api.Effect;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.UserObject;
import io.tenure.runtime.Violation;
import io.tenure.runtime.fields.GuardedState;
import io.tenure.runtime.sql.ObjectSql;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An object whose code runs in a worker. Any worker can run its next turn, by constructing the
 * class afresh. The one that ran the last turn may still have the instance, with its plain fields.
 */
sealed class ScriptObject extends UserObject permits KeptScriptObject, MigrationSurvey {
  static final AtomicLong INSTANCE_NUMBERS = new AtomicLong();

  private final ScriptType type;
  private final ScriptFields fields;

  /** Has run every turn since the instance got its number. Null after a failure or a batch. */
  private Worker keeper;

  /** A worker uses the instance that it has only if that has this number. */
  private long instanceNumber;

  /** What the next turn will probably get. Null unless the last run has returned. */
  private List<String> lastInputs;

  ScriptObject(ScriptType type, String object) {
    super(type, object);
    this.type = type;
    this.fields = new ScriptFields(this, type.fields());
  }

  @Override
  public Outcome run(String methodName, Arguments arguments, TurnState turnState) {
    return run(type.method(methodName), arguments, turnState, null);
  }

  /** The forecast may be null. */
  Outcome run(
      ScriptType.Method method, Arguments arguments, TurnState turnState, ScriptForecast forecast) {
    var guarded = new GuardedState(turnState);
    Throwable thrown = null;
    lastInputs = null;
    try {
      beginRun(guarded, arguments);
      var run = new ScriptRun(this, method, arguments);
      Frame requests = forecast == null ? null : forecast.requestsFor(fields);
      if (requests != null) {
        // A batch constructs an instance of its own, so one that a worker keeps misses this turn.
        keeper = null;
      }
      Outcome outcome =
          requests == null ? runOnWorker(run, method, arguments) : run.replay(requests);
      if (outcome instanceof Outcome.Returned && guarded.fault() == null) {
        outcome = checkReplaced(method).orElse(outcome);
      }
      if (!(outcome instanceof Outcome.Returned)) {
        return outcome;
      } else if (guarded.fault() == null) {
        saveSql();
        lastInputs = fields.inputsAsLeft();
        return outcome;
      }
    } catch (Throwable e) {
      thrown = e;
    } finally {
      if (lastInputs == null) {
        keeper = null;
        fields.forget();
      }
      endRun();
    }
    return failedRun(method.failures(), arguments, guarded, thrown);
  }

  /** The start of a turn's first frame, up to its arguments. */
  final Frame.Builder startOf(ScriptType.Method method, Arguments arguments) {
    return new Frame.Builder("turn").add(type.name).add(type.orderFor(method, arguments));
  }

  Outcome runOnWorker(ScriptRun run, ScriptType.Method method, Arguments arguments) {
    Frame.Builder start = ScriptArguments.addTo(startOf(method, arguments), method, arguments);
    start.add(name());
    List<String> inputs = fields.inputs();
    Worker worker = type.workers.take(method.title(), type.mayHavePlainFields() ? keeper : null);
    if (worker == null) {
      return withoutWorker(method);
    } else if (!worker.equals(keeper)) {
      instanceNumber = INSTANCE_NUMBERS.incrementAndGet();
      keeper = worker;
    }
    try {
      return run.runOn(worker, start.add(instanceNumber).add(inputs));
    } catch (IOException _) {
      return outcomeOfDeath(worker, method);
    } finally {
      type.workers.giveBack(method.title(), worker);
    }
  }

  /** Throws if the run has replaced a value that it could not have read. Empty if it has not. */
  private Optional<Outcome> checkReplaced(ScriptType.Method method) {
    List<ScriptFields.Replaced> replaced = fields.takeReplaced();
    if (replaced.isEmpty()) {
      return Optional.empty();
    }
    Worker worker = type.workers.take(method.title(), keeper);
    if (worker == null) {
      return Optional.of(withoutWorker(method));
    }
    try {
      for (var rest = replaced.iterator(); rest.hasNext(); ) {
        var question = new Frame.Builder("checkStored").add(type.name);
        for (int bytes = 0; bytes < Limits.VALUE_BYTES && rest.hasNext(); ) {
          ScriptFields.Replaced value = rest.next();
          type.addStored(question, value.field(), value.fingerprint(), value.json());
          bytes += value.json().size();
        }
        requireFit(worker, question);
      }
      return Optional.empty();
    } catch (IOException _) {
      return Optional.of(outcomeOfDeath(worker, method));
    } finally {
      type.workers.giveBack(method.title(), worker);
    }
  }

  static void requireFit(Worker worker, Frame.Builder question) throws IOException {
    Frame answer = null;
    try {
      worker.send(question);
      answer = worker.receive().nested();
    } finally {
      if (answer == null) {
        // Its answer would reach the next turn.
        worker.markSpent();
      }
    }
    String ending = answer.text();
    if (!ending.equals("fits")) {
      throw ScriptRun.failureIn(ending, answer, List.of());
    }
  }

  static Outcome withoutWorker(ScriptType.Method method) {
    return Outcome.notRun(method.title() + " did not run: no Node process is free");
  }

  boolean isOf(ScriptType other) {
    return type.equals(other);
  }

  List<String> lastInputs() {
    return lastInputs;
  }

  final Outcome outcomeOfDeath(Worker worker, ScriptType.Method method) {
    Worker.Death death = worker.death();
    if (death == Worker.Death.KILLED) {
      return Outcome.notRun(method.title() + " was cut short: its Node process was killed");
    }
    String harm =
        death == Worker.Death.OUT_OF_MEMORY ? "it ran out of memory" : "it ended its Node process";
    var _ = method.failures().outcomeOf(ScriptRun.withoutTrace(new Violation(harm)), name());
    return new Outcome.Harmed(method.title() + " failed: " + harm, /* stillRuns= */ false);
  }

  ScriptType type() {
    return type;
  }

  ScriptFields fields() {
    return fields;
  }

  void constructionBegins() {
    beginConstruction();
  }

  @Override
  public String startEffect(Effect effect) {
    throw new UnsupportedOperationException("a script's effects are not Java classes");
  }

  /** Scripts' statements need more of it than Java's. */
  @Override
  public ObjectSql sql() {
    return (ObjectSql) super.sql();
  }
}
