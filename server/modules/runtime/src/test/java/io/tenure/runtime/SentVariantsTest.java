package io.tenure.runtime;

import static io.tenure.runtime.TestObject.body;
import static io.tenure.runtime.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Outgoing;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.annotation.JsonDeserialize;

/** A variant with {@code @JsonTypeInfo} keeps its name in all that an object sends. */
@SuppressWarnings("UnusedVariable")
class SentVariantsTest {
  private static final String NAMED = "{'kind':'Withdrawal','cents':5}";

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind", defaultImpl = Deposit.class)
  sealed interface Change {}

  record Deposit(long cents) implements Change {}

  record Withdrawal(long cents) implements Change {}

  static class Page<T> {
    List<T> items;
  }

  static class Letter {}

  static final class Insured extends Letter {
    long amount;
  }

  record Post(Letter letter, @JsonDeserialize(as = Change.class) Object content) implements Effect {
    @Override
    public Object run(Context context) {
      return List.of(letter, content);
    }
  }

  public static final class Purse extends DurableObject {
    public String change(Change change) {
      return change.toString();
    }

    public String changeAll(List<Change> changes) {
      return changes.getFirst().toString();
    }

    public void sendOne() {
      object(Purse.class, "other").send(Purse::change, new Withdrawal(5));
    }

    public void sendList() {
      object(Purse.class, "other").send(Purse::changeAll, List.<Change>of(new Withdrawal(5)));
    }

    public void sendByName() {
      object("purse", "other").send("change", Map.of("change", new Withdrawal(5)));
    }

    public void announce() {
      emit(Map.of("change", new Withdrawal(5)));
    }

    public Page<Change> page() {
      var page = new Page<Change>();
      page.items = List.of(new Withdrawal(5));
      return page;
    }
  }

  private final ObjectType type = TestObject.typeOf(Purse.class);
  private final TestObject purse = new TestObject(type);

  @ParameterizedTest
  @ValueSource(strings = {"sendOne", "sendList", "sendByName"})
  void message_isAppliedAsTheVariantThatWasSent(String method) {
    purse.call(method);
    var message = (Outgoing.Message) purse.state.outbox.getLast();

    assertThat(purse.call(message.method(), message.json().toStringUtf8()))
        .isEqualTo("'Withdrawal[cents=5]'");
  }

  @Test
  void eventThatIsAMap_hasTheName() {
    purse.call("announce");

    assertThat(purse.state.events).containsExactly(("{'change':" + NAMED + "}").replace('\'', '"'));
  }

  @Test
  void resultOfAGenericClass_hasTheName() {
    assertThat(purse.call("page")).isEqualTo("{'items':[" + NAMED + "]}");
  }

  @Test
  void olderVersionSavedAnEffectWithASubclassAndWithoutTheName_itStillRuns() {
    String saved = "{'letter':{'amount':7},'content':{'cents':5}}";
    var effect = new Outgoing.Effect("key", Post.class.getName(), body(saved).json());

    assertThat(type.runEffect(new EffectRun("purse/a", effect, 1, _ -> {})))
        .isEqualTo(returned("[{'amount':7},{'kind':'Deposit','cents':5}]"));
  }
}
