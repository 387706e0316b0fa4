package io.tenure.runtime.script;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Calls whose code a worker runs in one exchange, before their turns. */
final class Batch {
  private static final int MOST_CALLS = 64;
  private static final int MOST_CALLS_OF_AN_OBJECT = 32;

  private final List<ScriptForecast> calls = new ArrayList<>();
  private final Frame.Builder frame = new Frame.Builder("batch");

  boolean hasRoom() {
    return calls.size() < MOST_CALLS;
  }

  /** Adds an object's next call, and those behind it, each of which begins where the last ended. */
  void add(ScriptForecast first, List<String> inputs) {
    ScriptForecast forecast = first;
    for (int i = 0; i < MOST_CALLS_OF_AN_OBJECT && hasRoom() && mayJoin(forecast); i++) {
      String object = forecast.call.object();
      frame
          .add(forecast.type.name)
          .add(forecast.type.orderFor(forecast.method, forecast.call.arguments()));
      ScriptArguments.addTo(frame, forecast.method, forecast.call.arguments());
      frame.add(object.substring(object.indexOf('/') + 1)).add(i == 0 ? inputs : List.of());
      calls.add(forecast);
      forecast = forecast.next;
    }
  }

  private static boolean mayJoin(ScriptForecast forecast) {
    return forecast != null
        && forecast.method.batching().isOn()
        && (forecast.call.arguments().reading().isRaw()
            || forecast.call.arguments().json().isValidUtf8())
        && forecast.call.mayRun().getAsBoolean();
  }

  /**
   * Gives each call the run that it has had, if any. Nobody is blamed for a batch that fails, since
   * each turn then runs its code by itself.
   */
  void runFor(ScriptForecast leader) {
    Workers workers = leader.type.workers;
    Worker worker = calls.size() > 1 ? workers.take(leader.method.title(), null) : null;
    if (worker == null) {
      return;
    }
    try {
      worker.stopIfSlow();
      worker.send(frame);
      distribute(worker.receive(), worker);
    } catch (IOException | RuntimeException | Error _) {
      worker.markSpent();
      calls.forEach(forecast -> forecast.method.batching().lostWorker());
    } finally {
      workers.giveBackFromBatch(leader.method.title(), worker);
    }
  }

  /**
   * For each run that has returned, the answer has a "ran" and then its requests. Last comes a list
   * of the calls whose runs do not count, some of which may have returned before that was known.
   */
  private void distribute(Frame answer, Worker worker) {
    var runs = new ScriptForecast.Run[calls.size()];
    Frame part = answer.nested();
    for (; answer.hasMore(); part = answer.nested()) {
      if (part.text().equals("ran")) {
        runs[part.count()] = new ScriptForecast.Run(part.texts(), answer.rest());
      }
    }
    if (part.flag()) {
      worker.markSpent();
    }
    for (String index : part.texts()) {
      runs[Integer.parseInt(index)] = null;
      calls.get(Integer.parseInt(index)).method.batching().wasted();
    }
    for (int i = 0; i < runs.length; i++) {
      calls.get(i).run = runs[i];
    }
  }
}
