package io.tenure.runtime.script;

import com.google.protobuf.ByteString;
import io.tenure.api.CallFailed;
import io.tenure.api.Rejected;
import io.tenure.api.SqlException;
import io.tenure.flow.NodeBudget;
import io.tenure.payload.BytesJson;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ForeignException;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Violation;
import io.tenure.runtime.fields.GuardedState;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.scheduling.TurnThread;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One run of a turn, as an exchange with its worker.
 *
 * <p>The worker holds back requests that need no answer, such as writes. So each of its frames has
 * any number of those, and then either one that needs an answer or the end of the run. A counter's
 * turn is one frame each way.
 *
 * <p>Once the run has a fault, such as state that is not in memory, no further request is served,
 * and each is answered with "over". So it does not matter what the script catches.
 */
final class ScriptRun {
  private final ScriptObject object;
  private final ScriptType.Method method;
  private final Arguments arguments;
  private final GuardedState state;

  /** What has been thrown at the script, and may be caught. The script names each by its index. */
  private final List<RuntimeException> catchable = new ArrayList<>(0);

  private Frame.Builder nextAnswer;

  /** Null for a run that is replayed. */
  private Worker servedWorker;

  ScriptRun(ScriptObject object, ScriptType.Method method, Arguments arguments) {
    this.object = object;
    this.method = method;
    this.arguments = arguments;
    this.state = object.state();
  }

  /** The copies of a small frame need no room, since they are garbage before the next comes. */
  private void prepareToCopy(long bytes) {
    if (bytes > NodeBudget.UNCOUNTED_BYTES) {
      state.takeRoomAside(bytes);
    }
  }

  /** Returns the result, or throws what stands for the script's failure. */
  Outcome runOn(Worker worker, Frame.Builder start) throws IOException {
    servedWorker = worker;
    state.listenToReads(this::prepareToCopy);
    try {
      return runToItsEnd(worker, start);
    } finally {
      state.listenToReads(null);
      TurnThread.endExcuse();
    }
  }

  private Outcome runToItsEnd(Worker worker, Frame.Builder start) throws IOException {
    Frame last = null;
    try {
      last = exchange(worker, start);
    } finally {
      if (last == null) {
        // It is in the middle of a turn, and would take the next turn's start for an answer.
        worker.markSpent();
      }
    }
    if (last.flag()) {
      worker.markSpent();
    }
    String ending = last.text();
    if (ending.equals("returned")) {
      return new Outcome.Returned(resultIn(last));
    } else if (ending.equals("disturbed")) {
      state.noteChange();
      return Outcome.notRun(method.title() + " was cut short: " + last.text());
    } else if (ending.equals("mismatch")) {
      throw ScriptArguments.mismatchIn(last, arguments);
    }
    RuntimeException failure = failureIn(ending, last, catchable);
    if (state.fault() instanceof Violation fault && failure instanceof ForeignException) {
      fault.addSuppressed(failure);
    }
    throw failure;
  }

  /** The same for a run that has returned in a batch, and so has only requests without answers. */
  Outcome.Returned replay(Frame requests) {
    Frame end = serveAll(requests);
    var _ = end.flag();
    var _ = end.text();
    return new Outcome.Returned(resultIn(end));
  }

  private ByteString resultIn(Frame last) {
    if (method.isHandler()) {
      return ScriptWeb.resultIn(last);
    }
    ByteString json = last.hasBytes() ? BytesJson.of(last.bytes()) : last.utf8();
    return limited(json, "the result", Limits.RESULT_BYTES);
  }

  /**
   * Returns the worker's last frame, at the fields that say how the run has ended. The host copies
   * what passes to or from a script several times, and that is not the script's fault.
   */
  private Frame exchange(Worker worker, Frame.Builder start) throws IOException {
    worker.send(start);
    while (true) {
      TurnThread.beginExcuse();
      Frame end = serveAll(worker.receive(this::prepareToCopy));
      if (end != null) {
        return end;
      }
      worker.send(state.fault() == null ? nextAnswer : new Frame.Builder("over"));
      TurnThread.endExcuse();
    }
  }

  /** Returns the fields of the run's end, or null if the worker waits for an answer. */
  private Frame serveAll(Frame requests) {
    nextAnswer = new Frame.Builder("ok");
    while (requests.hasMore()) {
      Frame request = requests.nested();
      String name = request.text();
      if (name.equals("end")) {
        return request;
      }
      nextAnswer = answer(name, request, nextAnswer);
    }
    return null;
  }

  private Frame.Builder answer(String name, Frame request, Frame.Builder ok) {
    try {
      if (name.equals("print")) {
        System.out.print(request.text());
      } else if (state.fault() == null) {
        serve(name, request, ok);
      }
    } catch (RuntimeException e) {
      Frame.Builder thrown = name.equals("call") || name.equals("sql") ? asCatchable(e) : null;
      if (thrown != null) {
        // Unlike all else that the host keeps for a script, these have no limit of their own.
        TurnThread.withdrawExcuse();
        catchable.add(e);
        return thrown;
      }
      var _ = state.remember(withoutTrace(e));
    } catch (Error e) {
      var _ = state.remember(e);
    }
    return ok;
  }

  private static Frame.Builder asCatchable(RuntimeException thrown) {
    return switch (thrown) {
      case Rejected e ->
          new Frame.Builder("rejected")
              .add(e.code().orElse(""))
              .add(e.getMessage())
              .addNullable(e.data().orElse(null));
      case CallFailed e -> new Frame.Builder("callFailed").add(e.code()).add(e.getMessage());
      case SqlException e ->
          new Frame.Builder("sqlError").add(e.code()).add(e.getMessage()).add(e.reason());
      default -> null;
    };
  }

  private void serve(String name, Frame in, Frame.Builder answer) {
    switch (name) {
      case "construct" -> {
        state.noteCodeRun();
        object.constructionBegins();
      }
      case "method" -> beginMethod();
      case "clientCall" -> {
        state.noteCodeRun();
        state.setConstructing(false);
        state.noteClientCallHook(true);
      }
      case "sendText" -> object.rawSockets().send(in.texts(), /* isText= */ true, in.utf8());
      case "sendBytes" -> object.rawSockets().send(in.texts(), /* isText= */ false, in.decoded());
      case "closeRawSocket" -> object.rawSockets().close(in.text(), in.number(), in.text());
      case "attach" -> object.rawSockets().setAttachment(in.text(), in.flag() ? in.utf8() : null);
      case "attachment" ->
          Optional.ofNullable(object.rawSockets().attachmentOf(in.text())).ifPresent(answer::add);
      case "acceptSubprotocol" -> object.acceptSubprotocol(in.text());
      case "setTimer" ->
          ((KeptScriptObject) object).setTimer(in.number(), in.number(), in.hasMore() && in.flag());
      case "clearTimer" -> ((KeptScriptObject) object).timers.clear(in.number());
      case "changed" -> state.noteChange();
      case "sameFields" -> state.noteSameFields();
      case "flush" -> {}
      case "now" -> answer.add(object.now().toEpochMilli());
      case "config" -> answer.add(object.config(in.text(), in.flag() ? in.text() : null));
      case "caller" ->
          object.caller().ifPresent(it -> answer.add(it.subject()).addNullable(it.claims()));
      case "callingObject" -> object.callingObject().ifPresent(answer::add);
      case "callingSocket" -> object.callingSocket().ifPresent(answer::add);
      case "emit" -> object.emit(in.jsonOrBytes());
      case "sendTo" -> object.sendTo(in.texts(), in.jsonOrBytes());
      case "closeSocket" -> object.closeSocket(in.text(), new Rejected(in.text(), in.text()));
      case "deleteObject" -> object.deleteObject();
      case "dropEvents" -> object.dropEvents();
      case "setAlarm" -> object.setAlarm(in.text(), Instant.ofEpochMilli(in.number()));
      case "clearAlarm" -> object.clearAlarm(in.text());
      case "alarmTime" ->
          object.alarmTime(in.text()).ifPresent(time -> answer.add(time.toEpochMilli()));
      case "send" -> ScriptCalls.of(object).send(in);
      case "call" -> ScriptCalls.of(object).call(in, answer);
      case "startEffect" -> answer.add(startEffect(in.text(), in.utf8()));
      case "streamEffect" -> object.streamEffect(in.text());
      case "cancelEffect" -> answer.add(object.cancelEffect(in.text()));
      case "randomId" -> answer.add(object.randomId());
      case "sql" -> ScriptSql.run(object.sql(), in, answer);
      case "yjs" -> ScriptRoom.serve(in, answer, servedWorker, this::prepareToCopy);
      case "savepoint" -> ScriptSql.savepoint(object.sql(), in);
      case "migrate" -> ScriptSql.migrate(object.sql(), in);
      case "withdrawMigration" -> object.sql().withdrawMigration(in.count(), in.text());
      default -> object.fields().serve(name, in, answer);
    }
  }

  private void beginMethod() {
    state.noteCodeRun();
    state.setConstructing(false);
    state.noteClientCallHook(false);
    if (!method.isReadOnly()) {
      state.allowWritesOfCaller();
    } else if (method.isHandler()) {
      state.noteGet();
    }
  }

  private String startEffect(String name, ByteString input) {
    String key = state.callJournal().nextEffectKey();
    state.post(
        new Outgoing.Effect(key, name, limited(input, "an effect's input", Limits.ARGUMENT_BYTES)));
    return key;
  }

  static ByteString limited(ByteString json, String what, int mostBytes) {
    if (json.size() > mostBytes) {
      throw withoutTrace(new Violation(what + " is larger than " + (mostBytes >> 20) + " MiB"));
    }
    return json;
  }

  /** Reads what a turn or an effect has thrown. */
  static RuntimeException failureIn(String ending, Frame in, List<RuntimeException> catchable) {
    if (ending.equals("rejected")) {
      String code = in.text();
      return new Rejected(code.isEmpty() ? null : code, in.text(), in.json());
    }
    String summary = in.text();
    String trace = in.text();
    int causeIndex = (int) in.number();
    RuntimeException cause = causeIndex < 0 ? null : catchable.get(causeIndex);
    return switch (ending) {
      case "rethrew" -> {
        withoutTrace(cause).addSuppressed(new ForeignException(summary, trace, null));
        yield cause;
      }
      case "violation" ->
          withoutTrace(
              new Violation(Limits.shorten(summary), new ForeignException("", trace, cause)));
      case "otherVersion" ->
          withoutTrace(
              Violation.jarMismatch(
                  Limits.shorten(summary), new ForeignException("", trace, null)));
      default -> new ForeignException(summary, trace, cause);
    };
  }

  /** The host's own frames would tell a script's author nothing. */
  static RuntimeException withoutTrace(RuntimeException thrown) {
    thrown.setStackTrace(new StackTraceElement[0]);
    return thrown;
  }
}
