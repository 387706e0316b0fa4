package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Code;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An argument of the declared type arrives, or else its sender is told. */
class WellTypedMessagesTest {
  record Amount(long cents) {
    public boolean isZero() {
      return cents == 0;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Note(String text, String author) {}

  record Price(@JsonAlias("cents") long amount) {
    public long getCents() {
      return amount;
    }
  }

  record Delay(@JsonAlias("seconds") long millis) {
    public long getSeconds() {
      return millis / 1000;
    }
  }

  static final class Extras {
    private final transient Map<String, String> all = new HashMap<>();

    @JsonAnySetter
    void put(String name, String value) {
      all.put(name, value);
    }

    public String getName() {
      return all.get("name");
    }
  }

  public static final class Payer extends DurableObject {
    private final Cell<String> booked = cell("booked", "");

    public void pay(String way) {
      var payee = object(Payer.class, "payee");
      switch (way) {
        case "getter" -> payee.send(Payer::take, new Amount(5));
        case "nested" -> payee.send(Payer::takeAll, List.of(new Amount(5)));
        case "byName" -> payee.send("take", Map.of("amount", new Amount(5)));
        case "call" -> payee.call(Payer::take, new Amount(5));
        case "callByName" -> payee.call("take", Map.of("amount", new Amount(5)));
        case "infinity" -> payee.send(Payer::limit, Double.POSITIVE_INFINITY);
        case "omitted" -> payee.send(Payer::note, new Note("hi", null));
        case "alias" -> payee.send("charge", Map.of("price", Map.of("cents", 5)));
        case "anySetter" -> payee.send("greet", Map.of("extras", Map.of("name", "ann")));
        case "result" -> payee.send(Payer::limit, 1.0 * payee.call(Payer::delay).millis());
        case "delay" -> payee.send(Payer::pause, new Delay(5000));
        case "null" -> payee.send(Payer::take, null);
        case "lacking" -> payee.send("take", Map.of("amount", Map.of()));
        case "misspelt" -> payee.send("take", Map.of("amount", Map.of("cents", 5, "zro", true)));
        default -> throw new IllegalArgumentException(way);
      }
      booked.set("paid");
    }

    public String take(Amount amount) {
      return booked.update(_ -> "" + amount.cents());
    }

    public void takeAll(List<Amount> amounts) {
      take(amounts.getFirst());
    }

    public void limit(double limit) {
      booked.set("" + limit);
    }

    public void charge(Price price) {
      booked.set("" + price.amount());
    }

    public void greet(Extras extras) {
      booked.set("" + extras.getName());
    }

    @ReadOnly
    public Delay delay() {
      return new Delay(5000);
    }

    public void pause(Delay delay) {
      booked.set("" + delay.millis());
    }

    public void note(Note note) {
      booked.set(note.text());
    }

    @ReadOnly
    public String booked() {
      return booked.get();
    }
  }

  private final Workbench bench = new Workbench(1, Payer.class);

  @ParameterizedTest
  @CsvSource({
    "getter, 5",
    "nested, 5",
    "byName, 5",
    "call, 5",
    "callByName, 5",
    "infinity, Infinity",
    "alias, 5",
    "anySetter, ann",
    "result, 5000.0"
  })
  void itsJsonIsNotWhatAClientMaySend_itArrives(String way, String booked) {
    assertThat(pay(way)).isEqualTo(Code.OK);

    assertThat(bookedBy("payee")).isEqualTo(booked);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "omitted"})
  void itsMethodWouldRefuseItAndItCannotComeBack_itsTurnFails(String way) {
    assertThat(pay(way)).isEqualTo(Code.OBJECT_FAILED);

    assertThat(bookedBy("payer")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lacking", "misspelt"})
  void aMapStandsInForARecordAndDoesNotFit_itIsStillNotApplied(String way) {
    pay(way);

    assertThat(bookedBy("payee")).isEmpty();
  }

  @Test
  void anAliasHasTheNameOfAGetterWithAnotherValue_theMemberArrives() {
    pay("delay");

    assertThat(bookedBy("payee")).isEqualTo("5000");
  }

  @ParameterizedTest
  @CsvSource({"false, OK", "true, BAD_REQUEST"})
  void aClientSendsAGettersResult_itMustBeWhatTheGetterGives(boolean zero, Code code) {
    Map<String, Object> arguments = Map.of("amount", Map.of("cents", 5, "zero", zero));

    assertThat(bench.await("payer/payee", "take", arguments, "").code()).isEqualTo(code);
  }

  private Code pay(String way) {
    Code code = bench.await("payer/payer", "pay", Map.of("way", way), "").code();
    bench.world.runFor(5000);
    return code;
  }

  private String bookedBy(String name) {
    return bench.call("payer/" + name, "booked", Map.of()).asString();
  }
}
