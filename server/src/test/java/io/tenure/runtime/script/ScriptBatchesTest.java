package io.tenure.runtime.script;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.Turn;
import io.tenure.loop.Loop;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Application;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Forecast;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ScriptBatchesTest {
  private static final Arguments NONE =
      new Arguments(ByteString.copyFromUtf8("{}"), /* fromQuery= */ false);

  private record Call(ObjectType.Instance instance, Forecast forecast) {
    String run() {
      Outcome outcome = forecast.run(instance, Turn.onEmptyState());
      return ((Outcome.Returned) outcome).json().toStringUtf8();
    }
  }

  private final Application application =
      Application.load(List.of(Projects.build("../typescript/test/ward")));
  private final ObjectType type = application.type("trip").orElseThrow();

  ScriptBatchesTest() throws IOException, InterruptedException {}

  @AfterEach
  void endProcesses() {
    application.retireScripts();
  }

  @Test
  void loopChangesItsThreadAfterTakingCalls_theyStillShareATripButNotWithAnotherLoops() {
    Loop loop = new ManualLoop();
    List<Call> calls =
        List.of(take(loop, "a"), take(loop, "b"), take(new ManualLoop(), "c"), take(loop, "d"));

    var places = CompletableFuture.supplyAsync(() -> calls.stream().map(Call::run).toList());

    assertThat(places.join()).containsExactly("1", "2", "1", "3");
  }

  private Call take(Loop loop, String name) {
    String object = "trip/" + name;
    ObjectType.Instance instance = type.newInstance(object);
    var _ = instance.run("place", NONE, Turn.onEmptyState());
    var waiting = new Forecast.WaitingCall(loop, object, "place", NONE, instance, null, () -> true);
    return new Call(instance, type.forecast(waiting));
  }
}
