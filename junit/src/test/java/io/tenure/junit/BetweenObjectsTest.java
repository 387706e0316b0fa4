package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.Failure;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BetweenObjectsTest {
  private static final List<String> OUTSIDE = new ArrayList<>();

  public static final class Tally extends DurableObject {
    private final Cell<String> text = cell("text", "");

    public String add(String more) {
      if (more.equals("no")) {
        throw new Rejected("declined", "not that", Map.of("why", 1));
      }
      return text.update(old -> old + more);
    }

    public String callBack() {
      return object(Front.class, "front").call(Front::ask, "again");
    }

    public void sendInVain() {
      object(Tally.class, "other").send(Tally::add, "no");
    }
  }

  public static final class Front extends DurableObject {
    record Ping(boolean fails) implements Effect {
      @Override
      public String run(Context context) throws InterruptedException {
        OUTSIDE.add(context.key() + " " + context.epoch());
        context.emit("progress");
        if (fails) {
          throw new IllegalStateException("down");
        }
        return "pong";
      }
    }

    private final Cell<String> heard = cell("heard", "");

    public void tell(List<String> texts) {
      texts.forEach(text -> object(Tally.class, "t").send(Tally::add, text));
    }

    public void tellNull() {
      var arguments = new HashMap<String, Object>();
      arguments.put("more", null);
      object(Tally.class, "t").send("add", arguments);
    }

    public String ask(String text) {
      return object(Tally.class, "t").call(Tally::add, text);
    }

    public String askAtRandom() {
      return ask(UUID.randomUUID().toString());
    }

    public String goRound() {
      return object(Tally.class, "t").call(Tally::callBack);
    }

    public String ping(boolean fails) {
      return startEffect(new Ping(fails));
    }

    record Show(Object content) implements Effect {
      @Override
      public Object run(Context context) {
        return null;
      }
    }

    public void showALong() {
      startEffect(new Show(5L));
    }

    public void startALambda() {
      startEffect(_ -> null);
    }

    @Override
    protected void onUndelivered(Undelivered message) {
      heard.set(message.argument("more", String.class) + " " + message.failure());
    }

    @Override
    protected void onEffect(EffectResult result) {
      emit("done");
      heard.set(result.key() + " " + result.value() + " " + result.failure().map(Failure::code));
    }

    @ReadOnly
    public String heard() {
      return heard.get();
    }
  }

  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  private final TestObject<Front> front = tenure.object(Front.class, "front");

  @BeforeEach
  void forgetTheOutside() {
    OUTSIDE.clear();
  }

  @Test
  void turnRunsTwiceAndItsOwnerCrashes_eachMessageIsAppliedOnceAndInOrder_orComesBack() {
    front.crashOwnerDuring(() -> front.call(Front::tell, List.of("a", "no", "b")));
    assertThat(front.call(Front::ask, "")).isEmpty();
    tenure.settle();

    assertThat(front.call(Front::ask, "")).isEqualTo("ab");
    assertThat(front.call(Front::heard))
        .isEqualTo("no " + new Failure("declined", "not that", Json.parse("{\"why\":1}")));
  }

  @Test
  void argumentDoesNotFit_theMessageComesBackWithIt() {
    front.call(Front::tellNull);
    tenure.settle();

    assertThat(front.call(Front::heard)).startsWith("null Failure[code=bad_request");
  }

  @Test
  void messageFailsAndTheSenderHasNoHook_theTestHearsOfIt() {
    tenure.object(Tally.class, "t").call(Tally::sendInVain);

    assertThatThrownBy(tenure::settle)
        .isInstanceOf(ObjectFailedException.class)
        .hasMessageContaining("not that");
  }

  @Test
  void callerRunsSeveralTimes_theCalleeAppliesOnce() {
    assertThat(front.crashOwnerDuring(() -> front.call(Front::ask, "a"))).isEqualTo("a");
    assertThat(front.call(Front::ask, "b")).isEqualTo("ab");
    assertThatThrownBy(() -> front.call(Front::ask, "no")).isInstanceOf(Rejected.class);
  }

  @Test
  void callIsRandomOrGoesRound_theTurnFailsAndSaysWhy() {
    assertThatThrownBy(() -> front.call(Front::askAtRandom))
        .hasMessageContaining("must repeat its calls");
    assertThatThrownBy(() -> front.call(Front::goRound))
        .hasMessageContaining("front/front -> tally/t -> front/front");
  }

  @Test
  void effectIsStarted_itRunsTwiceUnderOneKeyAndRisingEpochs_andIsReportedOnce() {
    String key = front.call(Front::ping, false);
    assertThat(OUTSIDE).isEmpty();
    tenure.settle();

    assertThat(OUTSIDE).containsExactly(key + " 1", key + " 2");
    assertThat(front.events(String.class)).containsExactly("progress", "done");
    assertThat(front.call(Front::heard)).isEqualTo(key + " \"pong\" Optional.empty");
  }

  @Test
  void effectKeepsThrowing_itIsReportedAsFailed() {
    String key = tenure.runsPerTurn(1).object(Front.class, "front").call(Front::ping, true);
    tenure.settle();

    assertThat(OUTSIDE).hasSize(5);
    assertThat(front.call(Front::heard)).isEqualTo(key + " null Optional[effect_failed]");
  }

  @Test
  void effectIsReplaced_onlyTheStandInRuns() {
    tenure.replaceEffect(Front.Ping.class, Front.Ping::fails);
    front.call(Front::ping, true);
    tenure.settle();

    assertThat(OUTSIDE).isEmpty();
    assertThat(front.call(Front::heard)).endsWith(" true Optional.empty");
  }

  @Test
  void replacedEffectIsSavedAsAStoredValue_theStandInGetsIt() {
    tenure.replaceEffect(Front.Show.class, show -> show.content().getClass().getSimpleName());
    front.call(Front::showALong);
    tenure.settle();

    assertThat(front.call(Front::heard)).endsWith(" \"Long\" Optional.empty");
  }

  @Test
  void effectIsNoRecord_itsTurnFails() {
    assertThatThrownBy(() -> front.call(Front::startALambda))
        .hasMessageContaining("must be a record");
  }
}
