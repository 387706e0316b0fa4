package io.tenure.runtime.script;

import io.tenure.runtime.Forecast;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import java.util.List;

/**
 * A waiting call of a script's object. When its turn comes, it goes to a worker in one {@link
 * Batch} with the calls that wait behind it, and with the next calls of the loop's other objects.
 * Their turns then find their runs done.
 *
 * <p>A run in a batch gets only the object's {@linkplain ScriptFields#inputs inputs}, and is given
 * up if it asks the host for anything. Its class has no plain fields. So if a turn has the same
 * inputs, running the code again would be no different. See journal/typescript.md.
 */
final class ScriptForecast implements Forecast {
  private static final int MOST_ARGUMENT_BYTES = 8 << 10;

  /** What a run has assumed, and all its requests up to its end. */
  record Run(List<String> inputs, Frame requests) {}

  final ScriptType type;
  final ScriptType.Method method;
  final WaitingCall call;

  /** What the object's last turn has left. Null unless the call was the object's next. */
  final List<String> likelyInputs;

  /** The object's following call. */
  volatile ScriptForecast next;

  /** Null unless a batch has run the call to its end. */
  volatile Run run;

  volatile boolean hasHadTurn;

  private ScriptForecast(ScriptType type, ScriptType.Method method, WaitingCall call) {
    this.type = type;
    this.method = method;
    this.likelyInputs = call.instance() instanceof ScriptObject it ? it.lastInputs() : null;
    // It must not hold on to all the calls that its object has had.
    this.call =
        new WaitingCall(
            call.loop(), call.object(), call.method(), call.arguments(), null, null, call.mayRun());
  }

  /** Returns null if a batch would probably be wasted on the call. */
  static ScriptForecast of(ScriptType type, ScriptType.Method method, WaitingCall call) {
    if (call.arguments().json().size() > MOST_ARGUMENT_BYTES || !method.batching().admitsCall()) {
      return null;
    }
    var forecast = new ScriptForecast(type, method, call);
    if (call.previous() instanceof ScriptForecast previous) {
      previous.next = forecast;
    } else if (forecast.likelyInputs != null) {
      type.workers.upcomingOn(call.loop()).add(forecast);
    }
    return forecast;
  }

  @Override
  public boolean suits(ObjectType.Instance instance) {
    return instance instanceof ScriptObject object && object.isOf(type);
  }

  @Override
  public Outcome run(ObjectType.Instance instance, TurnState state) {
    hasHadTurn = true;
    return ((ScriptObject) instance).run(method, call.arguments(), state, this);
  }

  /**
   * For the call's turn: the requests of a run that began from this turn's state. Null if there is
   * none, and no batch is worth sending.
   */
  Frame requestsFor(ScriptFields fields) {
    UpcomingCalls upcoming = type.workers.upcomingOn(call.loop());
    if ((upcoming.hasAny() || next != null) && run == null && method.batching().isOn()) {
      var batch = new Batch();
      batch.add(this, fields.inputs());
      for (ScriptForecast other; batch.hasRoom() && (other = upcoming.take()) != null; ) {
        batch.add(other, other.likelyInputs);
      }
      batch.runFor(this);
    }
    Run done = run;
    run = null;
    if (done == null) {
      forgetFollowingRuns();
    } else if (fields.hasInputs(done.inputs)) {
      method.batching().succeeded();
      return done.requests;
    } else {
      method.batching().wasted();
      forgetFollowingRuns();
    }
    return null;
  }

  /** They began from what this call's run had left. */
  private void forgetFollowingRuns() {
    for (ScriptForecast later = next; later != null && later.run != null; later = later.next) {
      later.run = null;
    }
  }
}
