package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonRawValue;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.Failure;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import io.tenure.edge.Code;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever was accepted for sending reaches its hook whole, even if no client could send it. */
class AwkwardReportsTest {
  private static final String DEEPEST = "[".repeat(1000) + "]".repeat(1000);

  /** It wraps each document in a list, and so makes it deeper than any that can be parsed. */
  public static final class Courier extends DurableObject {
    record Fetch(String text, boolean refuses) implements Effect {
      @Override
      public List<Json> run(Context context) {
        if (refuses) {
          throw new Rejected("unfit", "no", Json.parse(text));
        }
        return List.of(Json.parse(text));
      }
    }

    record Raw(@JsonRawValue String text) {}

    private final DurableLog<String> heard = log("heard", String.class);

    public void post(String text) {
      object(Courier.class, "other").send("nothing", Map.of("it", List.of(Json.parse(text))));
    }

    public void postRaw(String text) {
      object(Courier.class, "other").send("nothing", Map.of("it", new Raw(text)));
    }

    public void postText(String text) {
      object(Courier.class, "other").send(Courier::refuse, text);
    }

    public void refuse(String text) {
      if (!text.isEmpty()) {
        throw new Rejected("unfit", "no", Json.parse(text));
      }
    }

    public void fetch(String text, boolean refuses) {
      startEffect(new Fetch(text, refuses));
    }

    @Override
    protected void onUndelivered(Undelivered message) {
      heard.append(message.arguments().getOrDefault("it", message.failure().data()).toString());
    }

    @Override
    protected void onEffect(EffectResult result) {
      heard.append(result.failure().map(Failure::data).orElse(result.value()).toString());
    }

    @ReadOnly
    public List<String> heard() {
      return heard.last(10);
    }
  }

  /** It has no hooks, so its failures are only logged. */
  public static final class Careless extends DurableObject {
    public void postText(String text) {
      object(Courier.class, "other").send(Courier::refuse, text);
      object(Courier.class, "other").send(Courier::postText, "1");
    }
  }

  private final Workbench bench = new Workbench(1, Courier.class, Careless.class);

  static Stream<String> documents() {
    return Stream.of(
        DEEPEST,
        "[".repeat(498) + "]".repeat(498),
        "{\"a\":1,\"a\":2}",
        "{\"" + "n".repeat(50_001) + "\":1}",
        "9".repeat(10_001));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("documents")
  void messageIsRefused_itComesBackWithItsArgumentsAndTheData_andLaterOnesGoOn(String text) {
    bench.call("courier/x", "post", Map.of("text", text));
    bench.call("courier/x", "postText", Map.of("text", text));

    assertThat(heardBy("x")).containsExactly("[" + text + "]", text);
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("documents")
  void effectEnds_itsHookGetsTheValueOrTheData(String text) {
    bench.call("courier/x", "fetch", Map.of("text", text, "refuses", false));
    bench.call("courier/x", "fetch", Map.of("text", text, "refuses", true));

    assertThat(heardBy("x")).containsExactlyInAnyOrder("[" + text + "]", text);
  }

  @Test
  void senderHasNoHookForADeepRejection_laterMessagesGoOn() {
    bench.call("careless/x", "postText", Map.of("text", DEEPEST));

    assertThat(heardBy("other")).containsExactly("1");
  }

  @Test
  void argumentIsWrittenAsTextThatIsNotJson_theTurnFails() {
    assertThat(bench.await("courier/x", "postRaw", Map.of("text", "[1"), "").code())
        .isEqualTo(Code.OBJECT_FAILED);
  }

  private List<String> heardBy(String name) {
    bench.world.runFor(10_000);
    return bench
        .call("courier/" + name, "heard", Map.of())
        .valueStream()
        .map(it -> it.asString())
        .toList();
  }
}
