package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.Presence;
import io.tenure.api.ReadOnly;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.Application;
import io.tenure.runtime.TurnState;
import io.tenure.wire.Call;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A turn of {@code onPresence} fails in the middle of a batch. */
class PresenceFailuresTest {
  /** Its name says what its hook does. */
  public static final class Foyer extends DurableObject {
    private final DurableMap<String> here = map("here", String.class);
    private final DurableLog<String> notes = log("notes", String.class);
    private final Cell<Integer> count = cell("count", -1);

    @Override
    protected void onPresence(Presence change) {
      for (String id : change.left()) {
        if (name().equals("both-ways")) {
          register(id + " left");
        }
        at("gate").call(Foyer::lookUp, id);
        here.remove(id);
      }
      change.joined().forEach(id -> here.put(id, welcome(id)));
      count.set(change.count());
      if (name().equals("exhaust") && change.joined().size() > 1) {
        throw new OutOfMemoryError();
      } else if (name().startsWith("throw") && change.joined().size() > 3) {
        throw new IllegalStateException("too many");
      }
    }

    private String welcome(String id) {
      ObjectRef<Foyer> book = at("book").independently();
      switch (name()) {
        case "note" -> book.call(Foyer::note, id + " " + randomId());
        case "throw-after-random" -> book.call(Foyer::note, id + " " + randomId());
        case "throw-in-callee" -> at("porter").call(Foyer::book, id + " " + randomId());
        case "both-ways" -> register(id);
        case "throw-after-id" -> book.call(Foyer::note, id);
        case "throw-after-ticket" -> book.call(Foyer::note, "ticket");
        case "full" -> {
          book.call(Foyer::note, id);
          if (notes.size() == 0) {
            throw new TurnState.OutboxFull();
          }
        }
        default -> {}
      }
      at("gate").call(Foyer::lookUp, id);
      return randomId();
    }

    public void book(String text) {
      at("book").independently().call(Foyer::note, text);
    }

    private void register(String text) {
      at("book").independently().call(Foyer::note, text + " " + randomId());
      IntStream.range(0, 11).forEach(_ -> at("gate").call(Foyer::lookUp, text));
    }

    @ReadOnly
    public String lookUp(String id) {
      return id;
    }

    public void note(String text) {
      notes.append(text);
    }

    @ReadOnly
    public List<String> notes() {
      return notes.last(1000);
    }

    public void makeRoom() {
      note("room");
    }

    public List<String> booked() {
      return at("book").call(Foyer::notes);
    }

    public List<String> ids() {
      return List.copyOf(here.all().keySet());
    }

    public List<String> badges() {
      return List.copyOf(here.all().values());
    }

    public int count() {
      return count.get();
    }

    private ObjectRef<Foyer> at(String name) {
      return object(Foyer.class, name).within(Duration.ofSeconds(2));
    }
  }

  private static final int VISITORS = 20;

  private Party party;

  @ParameterizedTest
  @ValueSource(strings = {"plain", "note"})
  void aCalleeIsDownForAWhile_everyChangeIsToldAndNoCallAppliesTwice(String room) {
    open(room);
    holdLookUpsOf(_ -> true);
    letAllIn();
    holdLookUpsOf(_ -> false);
    assertThatItKnowsWhoIsHere();

    holdLookUpsOf(_ -> true);
    party.here().stream().limit(5).forEach(Visitor::leave);
    party.world.runFor(30_000);
    holdLookUpsOf(_ -> false);

    assertThatItKnowsWhoIsHere();
    assertThat(ask("booked")).hasSize(room.equals("note") ? VISITORS : 0);
  }

  @Test
  void aCallTimesOutForOneSocket_theOthersAreToldMeanwhile() {
    open("plain");
    holdLookUpsOf(_ -> true);
    IntStream.range(0, VISITORS).forEach(_ -> party.join(0, false));
    party.world.runFor(3000);
    String slow = party.here().get(VISITORS / 2).id();
    holdLookUpsOf(arguments -> arguments.contains(slow));
    party.world.runFor(60_000);

    assertThat(ask("ids")).hasSize(VISITORS - 1).doesNotContain(slow);
    assertThat(party.call("count").value().toStringUtf8()).isEqualTo("" + (VISITORS - 1));
    holdLookUpsOf(_ -> false);
    assertThatItKnowsWhoIsHere();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"throw-after-id", "throw-after-ticket", "throw-after-random", "throw-in-callee"})
  void theHookWouldThrowAfterABatchsIndependentCalls_eachAppliesOnce(String room) {
    open(room);
    letAllIn();

    assertThatItKnowsWhoIsHere();
    assertThat(ask("booked")).hasSize(VISITORS);
    assertThat(ask("badges")).doesNotHaveDuplicates();
  }

  @Test
  void theOutboxIsFullAfterAnIndependentCall_thatAppliesOnce() {
    open("full");
    letAllIn();
    party.call("makeRoom");

    assertThatItKnowsWhoIsHere();
    assertThat(ask("booked")).hasSize(VISITORS);
  }

  @Test
  void aCrowdNeedsMoreCallsThanATurnMayMake_noneAppliesTwice() {
    open("note");
    IntStream.range(0, 130).forEach(_ -> party.join(0, false));

    assertThatItKnowsWhoIsHere();
    assertThat(ask("booked")).hasSize(130);
  }

  /** Each id takes 13 calls, so four joins and four leaves are more than a turn may make. */
  @Test
  void oneCrowdLeavesAsAnotherJoins_noCallAppliesTwice() {
    open("both-ways");
    List<Visitor> crowd = IntStream.range(0, 4).mapToObj(_ -> party.join(0, false)).toList();
    party.world.runFor(30_000);
    holdLookUpsOf(_ -> true);
    party.join(0, false);
    party.world.runFor(3000);

    crowd.forEach(Visitor::leave);
    IntStream.range(0, 4).forEach(_ -> party.join(0, false));
    party.world.runFor(3000);
    holdLookUpsOf(_ -> false);

    assertThatItKnowsWhoIsHere();
    assertThat(ask("booked")).hasSize(4 + 1 + 4 + 4);
  }

  @Test
  void aCallAlwaysTimesOutAfterAnIndependentOne_laterChangesAreTold() {
    open("note");
    holdLookUpsOf(_ -> true);
    Visitor slow = party.join(0, false);
    party.world.runFor(3000);
    holdLookUpsOf(arguments -> arguments.contains(slow.id()));
    party.join(0, false);
    party.world.runFor(60_000);

    assertThat(party.here()).hasSize(2);
    assertThat(ask("ids")).containsExactly(party.here().getLast().id());
    holdLookUpsOf(_ -> false);
    assertThatItKnowsWhoIsHere();
    assertThat(ask("booked")).hasSize(2);
  }

  @Test
  void theHookIsStopped_itHearsOfEachSocketAlone() {
    open("exhaust");
    letAllIn();

    assertThatItKnowsWhoIsHere();
  }

  private void open(String room) {
    party = new Party(1, "foyer/" + room);
    party.cluster.otherTypes = Application.of(Foyer.class)::type;
  }

  private void letAllIn() {
    IntStream.range(0, VISITORS).forEach(_ -> party.join(0, false));
    party.world.runFor(30_000);
    assertThat(party.here()).hasSize(VISITORS);
  }

  private void holdLookUpsOf(Predicate<String> arguments) {
    party.cluster.network.loses =
        it ->
            it instanceof Call call
                && call.getMethod().equals("lookUp")
                && arguments.test(call.getArguments().toStringUtf8());
  }

  private void assertThatItKnowsWhoIsHere() {
    party.world.runFor(60_000);
    List<String> ids = party.here().stream().map(Visitor::id).sorted().toList();
    assertThat(ask("ids")).isEqualTo(ids);
    assertThat(party.call("count").value().toStringUtf8()).isEqualTo("" + ids.size());
  }

  private List<String> ask(String method) {
    return JsonMapping.VALUES
        .readTree(party.call(method).value().toByteArray())
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }
}
