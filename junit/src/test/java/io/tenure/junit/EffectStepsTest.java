package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.Failure;
import io.tenure.api.ReadOnly;
import io.tenure.api.TypeOf;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class EffectStepsTest {
  private static final ScopedValue<List<String>> DONE = ScopedValue.newInstance();

  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static class Agent extends DurableObject {
    record Think(List<String> steps) implements Effect {
      @Override
      public Object run(Context context) throws Exception {
        List<String> all = new ArrayList<>();
        for (String name : steps) {
          all.addAll(
              context.step(
                  name,
                  new TypeOf<List<String>>() {},
                  () -> {
                    DONE.get().add(name);
                    context.emit(name);
                    return List.of(name + DONE.get().size());
                  }));
        }
        return String.join(" ", all);
      }
    }

    private final Cell<String> answer = cell("answer", "");

    public void think(List<String> steps) {
      startEffect(new Think(steps));
    }

    @Override
    protected void onEffect(EffectResult result) {
      answer.set(
          result.failure().map(Failure::detail).orElseGet(() -> result.value().as(String.class)));
    }

    @ReadOnly
    public String answer() {
      return answer.get();
    }
  }

  private final List<String> done = new ArrayList<>();

  @Test
  void anEffectHasSteps_itsSecondRunRepeatsOnlyTheLast_andEachEventShowsOnce() {
    assertThat(answerTo("a", "b", "c")).isEqualTo("a1 b2 c4");

    assertThat(done).containsExactly("a", "b", "c", "c");
    assertThat(tenure.object(Agent.class, "x").events(String.class)).containsExactly("a", "b", "c");
  }

  @Test
  void theNextEffectUsesTheSameNames_itHasStepsOfItsOwn() {
    tenure.runsPerTurn(1);

    assertThat(answerTo("a", "b")).isEqualTo("a1 b2");
    assertThat(answerTo("b", "a")).isEqualTo("b3 a4");
  }

  @Test
  void aNameIsUsedTwiceOrIsTooLong_theEffectFailsAndSaysSo() {
    assertThat(answerTo("a", "a")).contains("two steps are named 'a'");
    assertThat(answerTo("é".repeat(129))).contains("at most 256 bytes");
  }

  private String answerTo(String... steps) {
    var agent = tenure.object(Agent.class, "x");
    agent.call(Agent::think, List.of(steps));
    ScopedValue.where(DONE, done).run(tenure::settle);
    return agent.call(Agent::answer);
  }
}
