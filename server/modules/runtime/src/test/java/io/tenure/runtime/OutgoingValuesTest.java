package io.tenure.runtime;

import static io.tenure.runtime.TestObject.body;
import static io.tenure.runtime.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.Json;
import io.tenure.api.spi.GetterMarks;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Outgoing;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/** What objects give to effects and to each other arrives whole, or is refused. */
@SuppressWarnings("UnusedVariable")
class OutgoingValuesTest {
  static class Letter {
    String to = "ann";
  }

  static final class Insured extends Letter {
    long amount = 500;
  }

  static final class Urgent extends Letter {}

  record Post(Object content) implements Effect {
    @Override
    public Object run(Context context) {
      return List.of(content.getClass().getSimpleName(), content);
    }
  }

  static class Parcel {}

  static final class Heavy extends Parcel {
    int grams;
  }

  static final class Light extends Parcel {
    int grams;
  }

  record Deliver(List<Letter> letters, Parcel parcel) implements Effect {
    @Override
    public Object run(Context context) {
      return letters.stream().map(it -> it instanceof Insured sub ? sub.amount : it.to).toList();
    }
  }

  record Remind(String address, int times) implements Effect {
    @Override
    public Object run(Context context) {
      return address + times;
    }
  }

  record Bundle(Letter top) {}

  @JsonIgnoreProperties("byName")
  static final class Folder {
    Map<String, Integer> byName;
    Letter draft;

    @JsonIgnore
    public Letter getDraft() {
      return draft;
    }
  }

  /** An address cannot be stored, and an array is equal to no copy of it. */
  @SuppressWarnings("ArrayRecordComponent")
  record Upload(InetAddress server, byte[] content, @JsonIgnore Random dice) implements Effect {
    @Override
    public Object run(Context context) {
      return content.length;
    }
  }

  @JsonSerialize(using = PriceWriter.class)
  record Price(long cents) {}

  static final class PriceWriter extends ValueSerializer<Price> {
    @Override
    public void serialize(Price price, JsonGenerator out, SerializationContext context) {
      out.writePOJO(Map.of("cents", price.cents, "shown", price.cents + " cents"));
    }
  }

  record Charge(Price price) implements Effect {
    @Override
    public Object run(Context context) {
      return price.cents;
    }
  }

  public static final class Office extends DurableObject {
    static Object next;

    public void start() {
      startEffect((Effect) next);
    }

    public void accept(List<Letter> letters) {}

    public void index(Map<String, Integer> byName) {}

    public Letter letter() {
      return (Letter) next;
    }

    public void sendLetter() {
      object(Office.class, "other").send(Office::accept, List.of((Letter) next));
    }

    @SuppressWarnings("unchecked")
    public void sendIndex() {
      object(Office.class, "other").send(Office::index, (Map<String, Integer>) next);
    }

    public void sendByName(String method, String parameter) {
      object(Office.class, "other").send(method, Map.of(parameter, next));
    }

    public void sendToNamedType() {
      object("office", "other").send("accept", Map.of("letters", next));
    }

    public void sendToAnyType() {
      object("of-another-jar", "other").send("accept", Map.of("letters", next));
    }

    public void file(Folder folder) {}

    public void sendFolder() {
      var folder = new Folder();
      folder.byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      folder.draft = new Urgent();
      object(Office.class, "other").send(Office::file, folder);
    }

    public String fetch() {
      return object(Office.class, "other").call(Office::letter).to;
    }
  }

  private final ObjectType type = TestObject.typeOf(Office.class);
  private final TestObject office = new TestObject(type);

  @Test
  void effectThatJsonWouldChange_runsWithWhatItWasGiven() {
    assertThat(run(start(new Post(new Insured()))))
        .isEqualTo(returned("['Insured',{'to':'ann','amount':500}]"));
    assertThat(run(start(new Post(5L)))).isEqualTo(returned("['Long',5]"));
  }

  @Test
  void plainEffect_isSavedAsEarlierVersionsReadIt() {
    assertThat(start(new Remind("bob", 2)).json())
        .isEqualTo(body("{'address':'bob','times':2}" + GetterMarks.END).json());
  }

  @Test
  void pendingEffect_waitsIfAMemberIsGone_andRunsIfOneWasAdded() {
    assertThat(run(pendingReminder("{'recipient':'bob','times':1}")))
        .isInstanceOf(Outcome.Unavailable.class);
    assertThat(run(pendingReminder("{'address':'bob'}"))).isEqualTo(returned("'bob0'"));
  }

  @Test
  void olderVersionSavedASubclassWithoutItsName_theEffectRunsIfOnlyOneFits() {
    String letters = "'letters':[{'to':'bob','amount':7},{'to':'cy'}]";

    assertThat(run(pendingDelivery("{" + letters + ",'parcel':null}")))
        .isEqualTo(returned("[7,'cy']"));
    assertThat(run(pendingDelivery("{" + letters + ",'parcel':{'grams':1}}")))
        .isInstanceOf(Outcome.Unavailable.class);
    assertThat(run(pendingDelivery("{'letters':[{'to':'bob','stamp':7}],'parcel':null}")))
        .isInstanceOf(Outcome.Unavailable.class);
  }

  private static Outgoing.Effect pendingDelivery(String json) {
    return new Outgoing.Effect("key", Deliver.class.getName(), body(json).json());
  }

  @Test
  void messageThatWouldArriveAsSomethingElse_failsItsTurn() {
    Office.next = new Urgent();
    assertThat(office.run("sendLetter")).asString().contains("a Urgent in place of a Letter");
    Office.next = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    assertThat(office.run("sendIndex")).asString().contains("'byName' would arrive changed");
    assertThat(office.state.outbox).isEmpty();
  }

  @Test
  void messageThatArrivesWhole_isSent() {
    Office.next = new Letter();
    office.call("sendLetter");
    Office.next = new TreeMap<>(Map.of("a", 1));
    office.call("sendIndex");
    assertThat(office.state.outbox).hasSize(2);
  }

  @Test
  void messageByNameThatWouldArriveAsSomethingElse_failsItsTurn() {
    Office.next = List.of(new Urgent());
    assertThat(office.run("sendByName", "{'method':'accept','parameter':'letters'}"))
        .asString()
        .contains("a Urgent in place of a Letter");
    for (Object value :
        List.of(new TreeMap<>(String.CASE_INSENSITIVE_ORDER), List.of(new Bundle(new Urgent())))) {
      Office.next = value;
      assertThat(office.run("sendToAnyType")).asString().contains("'letters' would arrive changed");
    }
    assertThat(office.state.outbox).isEmpty();
  }

  @Test
  void subclassWithoutMembersForATypeThatIsOnlyNamed_failsItsTurn() {
    Office.next = List.of(new Urgent());

    assertThat(office.run("sendToNamedType")).asString().contains("a Urgent in place of a Letter");
    assertThat(office.state.outbox).isEmpty();
  }

  @Test
  void messageByNameWithStandInsForItsTypes_isSent() {
    for (Object value :
        List.of(List.of(Map.of("to", "bob")), new Letter[] {new Letter()}, Json.parse("[]"), 5)) {
      Office.next = value;
      office.call("sendByName", "{'method':'accept','parameter':'letters'}");
      office.call("sendToNamedType");
      office.call("sendToAnyType");
    }
    assertThat(office.state.outbox).hasSize(12);
  }

  @Test
  void membersThatJsonIsToldToIgnore_areNotHeldAgainstAMessage() {
    office.call("sendFolder");
    assertThat(office.state.outbox).hasSize(1);
  }

  @Test
  void effectThatOnlyJsonCanCarry_isJudgedMemberByMember() {
    var upload = new Upload(InetAddress.ofLiteral("127.0.0.1"), new byte[3], new Random(1));
    assertThat(run(start(upload))).isEqualTo(returned("3"));
  }

  @Test
  void pendingEffectWithAMemberThatItsOwnSerializerAdds_runs() {
    assertThat(run(pendingCharge("{'price':{'cents':5,'shown':'5 cents'}}")))
        .isEqualTo(returned("5"));
    assertThat(run(pendingCharge("{'price':{'cents':5,'shown':'5 yen'}}")))
        .isInstanceOf(Outcome.Unavailable.class);
  }

  @Test
  void resultOfACall_withAMemberThatItsTypeLacks_failsTheCaller() {
    assertThat(fetch("{'to':'ann','amount':500}")).asString().contains("does not fit its type");
    assertThat(fetch("{'to':'bob'}")).isEqualTo(returned("'bob'"));
  }

  @Test
  void resultThatACallingObjectWouldMisread_failsTheCallee() {
    Office.next = new Urgent();
    var call = new Arguments(body("").json(), false, Optional::empty, 0, "office/other", true);
    assertThat(office.run("letter", call)).asString().contains("the result would arrive changed");
    assertThat(office.call("letter")).isEqualTo("{'to':'ann'}");
  }

  private Outgoing.Effect start(Effect effect) {
    Office.next = effect;
    office.call("start");
    return (Outgoing.Effect) office.state.outbox.getLast();
  }

  private static Outgoing.Effect pendingReminder(String json) {
    return new Outgoing.Effect("key", Remind.class.getName(), body(json).json());
  }

  private static Outgoing.Effect pendingCharge(String json) {
    return new Outgoing.Effect("key", Charge.class.getName(), body(json).json());
  }

  private Outcome run(Outgoing.Effect effect) {
    return type.runEffect(new EffectRun("office/a", effect, 1, _ -> {}));
  }

  private Outcome fetch(String result) {
    var journal = new CallJournal();
    var state =
        new MemoryState() {
          @Override
          public CallJournal callJournal() {
            return journal;
          }
        };
    office.instance.run("fetch", body(""), state);
    journal.answer(new CallAnswer.Returned(body(result).json()));
    return office.instance.run("fetch", body(""), state);
  }
}
