package io.tenure.torture.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The search takes short cuts, so it is compared with one that takes none. */
class RegisterSearchTest {
  private static final Name REGISTER = new Name(Name.REGISTER, "x");

  @Test
  void smallRandomHistories_areJudgedAsByTryingEveryOrder() {
    int linearizable = 0;
    for (int seed = 0; seed < 30_000; seed++) {
      List<RegisterStep> steps = history(new SplittableRandom(seed), 9, 4, 4);
      boolean expected = hasOrder(steps, Json.NULL);
      assertThat(new RegisterSearch(steps).search() == null).as("seed " + seed).isEqualTo(expected);
      linearizable += expected ? 1 : 0;
    }
    assertThat(linearizable).as("both verdicts are common").isBetween(6000, 24_000);
  }

  @Test
  void longHistoryWithManyOpenWrites_hasItsOrderFound() {
    for (int seed = 0; seed < 5; seed++) {
      List<RegisterStep> steps = history(new SplittableRandom(seed), 10_000, 1000, 0);
      assertThat(new RegisterSearch(steps).search()).as("seed " + seed).isNull();
    }
  }

  /**
   * Plays a true register, but reports a wrong answer once in {@code lieOdds}, unless that is 0.
   */
  private static List<RegisterStep> history(
      SplittableRandom random, int length, int slowest, int lieOdds) {
    List<JsonNode> values = new ArrayList<>(List.of(Json.NULL));
    List<Call> calls = new ArrayList<>();
    JsonNode held = Json.NULL;
    for (int now = 0; now < length; now++) {
      JsonNode fresh = Json.MAPPER.stringNode("v" + now);
      JsonNode recent = values.get(Math.max(0, values.size() - 1 - random.nextInt(3)));
      boolean lies = lieOdds > 0 && random.nextInt(lieOdds) == 0;
      String method = List.of("get", "set", "cas").get(random.nextInt(3));
      boolean fits = !method.equals("cas") || recent.equals(held);
      boolean inDoubt = !method.equals("get") && random.nextInt(length > 100 ? 40 : 5) == 0;
      JsonNode result =
          method.equals("get") ? (lies ? recent : held) : Json.parse("" + (fits != lies));
      if (!method.equals("get")) {
        values.add(fresh);
        held = fits && !(inDoubt && random.nextBoolean()) ? fresh : held;
      }
      var args = Json.object().set("expect", recent).set("value", fresh);
      int reach = random.nextInt(20) == 0 ? slowest : 4;
      calls.add(
          new Call(
              now - random.nextInt(reach),
              now + random.nextInt(reach),
              "a",
              0,
              Call.Purpose.LOAD,
              Request.of(REGISTER, method, args),
              inDoubt ? Answer.unknown("timeout") : Answer.ok(result)));
    }
    calls.sort(Comparator.comparingLong(Call::atMicros));
    return Operation.of(calls).stream().map(RegisterStep::of).toList();
  }

  private static boolean hasOrder(List<RegisterStep> left, JsonNode held) {
    long dueMicros =
        left.stream()
            .mapToLong(step -> step.operation().untilMicros())
            .min()
            .orElse(Long.MAX_VALUE);
    if (dueMicros == Long.MAX_VALUE) {
      return true;
    }
    for (int i = 0; i < left.size(); i++) {
      List<RegisterStep> rest = new ArrayList<>(left);
      RegisterStep next = rest.remove(i);
      if (next.operation().fromMicros() <= dueMicros
          && next.fits(held)
          && hasOrder(rest, next.writes() == null ? held : next.writes())) {
        return true;
      }
    }
    return false;
  }
}
