package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import io.tenure.edge.Code;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A turn reads the clock, calls independently, cannot reach "gate", and is tried again later. */
class RetryClockTest {
  public static final class Clerk extends DurableObject {
    private final DurableLog<String> notes = log("notes", String.class);
    private final Cell<Long> deadlineMillis = cell("deadline", Long.MAX_VALUE);

    public void begin(String turn, String way) {
      deadlineMillis.set(now().toEpochMilli() + 10_000);
      switch (turn) {
        case "alarm" -> setAlarm(way, now());
        case "message" -> at(name()).send(Clerk::work, way);
        case "hook" -> at("absent").send("nothing", Map.of("way", way));
        default -> {}
      }
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      work(alarm.name());
    }

    @Override
    protected void onUndelivered(Undelivered message) {
      work(message.argument("way", String.class));
    }

    /** Its own last note is the time that it has gone by. */
    public void work(String way) {
      Instant time = now();
      if (act(way, time)) {
        at("gate").within(Duration.ofSeconds(2)).call(Clerk::note, "passed");
      }
      note(time.toString());
    }

    private boolean act(String way, Instant time) {
      boolean isLate = time.toEpochMilli() > deadlineMillis.get();
      List<String> people = notes.size() == 0 ? List.of("ann", "bob") : List.of("bob", "ann");
      switch (way) {
        case "text" -> tell("paid at " + time);
        case "hex" -> tell(Long.toHexString(time.toEpochMilli()));
        case "many" -> IntStream.range(0, 3).forEach(_ -> stamp());
        case "callee" -> at("deputy").within(Duration.ofSeconds(2)).call(Clerk::stamp);
        case "through callee" -> at("deputy").call(Clerk::tell, time.toString());
        case "independent callee" -> at("deputy").independently().call(Clerk::work, "text");
        case "name" -> at("hour-" + time.toEpochMilli()).independently().call(Clerk::tell, "paid");
        case "set" -> people.forEach(person -> tell(person + " " + time));
        case "set with gates" -> {
          for (String person : people) {
            tell(person + " " + time);
            at("gate").call(Clerk::note, person);
          }
        }
        case "head" -> tell(people.getFirst() + " " + time);
        case "unused name" -> tell(at("unused").call(Clerk::time));
        case "long" -> {
          while (now().isBefore(time.plusMillis(5500))) {
            at("far").call(Clerk::notes);
          }
          stamp();
        }
        case "boards" -> {
          IntStream.range(0, 10)
              .forEach(i -> at("board").independently().call(Clerk::show, 10 * notes.size() + i));
          stamp();
        }
        case "sweep" -> {
          notes().forEach(_ -> now());
          stamp();
        }
        case "total" -> tell("total " + notes.size());
        case "total and time" -> List.of("" + notes.size(), "" + time).forEach(this::tell);
        case "verdict" -> tell((isLate ? "late " : "punctual ") + time);
        case "letters" -> tell("i".repeat((int) (time.getEpochSecond() % 1000)));
        case "reserve" -> at("book").independently().call(Clerk::reserve, time.toEpochMilli());
        case "give up" -> {
          tell("trying at " + time);
          if (now().toEpochMilli() > deadlineMillis.get()) {
            return false;
          }
          at("gate").independently().call(Clerk::stamp);
        }
        case "only if late" -> {
          if (isLate || notes.size() == 0) {
            tell(time.toString());
          }
        }
        case "throw" -> {
          tell(time.toString());
          if (now().toEpochMilli() <= deadlineMillis.get()) {
            throw new Rejected("not yet");
          }
        }
        default -> throw new IllegalArgumentException(way);
      }
      return true;
    }

    @ReadOnly
    public String time() {
      return now().toString();
    }

    public void show(long total) {
      note("total " + total);
    }

    public void stamp() {
      tell(now().toString());
    }

    public void tell(String text) {
      at("book").independently().call(Clerk::note, text);
    }

    public void reserve(long millis) {
      if (notes.size() == 0 || millis < now().toEpochMilli() - 1000) {
        throw new Rejected("it is closed, or the time is past");
      }
      note("reserved");
    }

    public void note(String text) {
      notes.append(text);
    }

    @ReadOnly
    public List<String> notes() {
      return notes.last(100);
    }

    private ObjectRef<Clerk> at(String name) {
      return object(Clerk.class, name);
    }
  }

  private final Workbench bench = new Workbench(1, Duration.ofMinutes(10), Clerk.class);
  private Instant deadline;

  @ParameterizedTest
  @ValueSource(strings = {"request", "message", "alarm", "hook"})
  void aCallPassesTheTime_itAppliesOnceAndTheTurnGoesByThatTime(String turn) {
    retryAfterDeadline(turn, "text");

    assertThat(notesOf("book")).containsExactly("paid at " + timeOfTurn());
  }

  @ParameterizedTest
  @CsvSource({
    "request, hex, 1",
    "request, many, 3",
    "request, callee, 1",
    "alarm, callee, 1",
    "message, through callee, 1",
    "request, independent callee, 1",
    "hook, independent callee, 1",
    "request, name, 1",
    "request, set, 2",
    "request, unused name, 1",
    "message, boards, 1",
    "request, total and time, 3"
  })
  void theTimeIsPassedInAnotherWay_noCallAppliesTwice(String turn, String way, int calls) {
    retryAfterDeadline(turn, way);

    assertThat(notesOf("book")).hasSize(calls);
  }

  /** The wanted outcome is two notes. The new call has fixed the time that both pass. */
  @Test
  void aRetryBeginsWithTheMemberOfASetThatWasNotReached_eachIsCalledOnce_expectedToFail() {
    retryAfterAWrite("set with gates");

    assertThat(notesOf("book")).map(it -> it.split(" ", 2)[0]).containsExactly("ann", "bob", "ann");
  }

  @ParameterizedTest
  @CsvSource({
    "request, total",
    "alarm, total",
    "request, verdict",
    "message, verdict",
    "request, only if late"
  })
  void theTimeIsNotWhatMakesTheCallDiffer_theRetryGoesByThePresentTime(String turn, String way) {
    retryAfterDeadline(turn, way);

    assertThat(timeOfTurn()).isAfter(deadline);
    assertThat(notesOf("book")).hasSize(2);
  }

  /** The wanted outcome is one note. The host takes other words for another decision. */
  @Test
  void theTimeIsPassedWithoutADigit_theCallAppliesOnce_expectedToFail() {
    holdCallsTo("gate");
    assertThat(work("letters")).isEqualTo(Code.TIMEOUT);
    holdCallsTo("nobody");

    assertThat(work("letters")).isEqualTo(Code.OK);
    assertThat(notesOf("book")).hasSize(2);
  }

  @Test
  void aRetryMakesACallForSomebodyElse_thatPassesThePresentTime() {
    Instant between = retryAfterAWrite("head");

    assertThat(timeOfTurn()).isAfter(between);
    assertThat(notesOf("book")).hasSize(2).endsWith("bob " + timeOfTurn());
  }

  /** The wanted outcome is one note. Saved readings are given back by their position. */
  @Test
  void aRetryReadsTheClockMoreOften_itsCallAppliesOnce_expectedToFail() {
    retryAfterAWrite("sweep");

    assertThat(notesOf("book")).hasSize(2);
  }

  /** Returns a time between the two attempts. */
  private Instant retryAfterAWrite(String way) {
    holdCallsTo("gate");
    assertThat(work(way)).isEqualTo(Code.TIMEOUT);
    Instant between = Instant.ofEpochMilli(bench.nowMillis());
    bench.call("clerk/x", "note", Map.of("text", "changed"));
    bench.restartHosts();
    holdCallsTo("nobody");
    assertThat(work(way)).isEqualTo(Code.OK);
    return between;
  }

  @Test
  void anAlarmReadsTheClockAgainAfterItsCall_itSeesItsDeadline() {
    holdCallsTo("gate");
    begin("alarm", "give up");
    bench.world.runFor(60_000);

    assertThat(notesOf("book")).containsExactly("trying at " + timeOfTurn());
  }

  @Test
  void aCalleesAbortIsLost_itsCallStillAppliesOnce() {
    holdCallsTo("gate");
    assertThat(work("callee")).isEqualTo(Code.TIMEOUT);
    bench.cluster.network.loses =
        it ->
            it instanceof Reply reply
                && reply.getStatus() == Status.ABORTED
                && !reply.getProgress().getWantsRootKeys();

    assertThat(work("callee")).isEqualTo(Code.OK);
    assertThat(notesOf("book")).hasSize(1);
  }

  @Test
  void aHookThrowsAfterItsCall_thatAppliesOnce() {
    begin("hook", "throw");
    bench.world.runFor(60_000);

    assertThat(notesOf("book")).containsExactly(timeOfTurn().toString());
  }

  @Test
  void anAlarmThrowsAfterItsCall_itsNextAttemptPassesThePresentTime() {
    begin("alarm", "throw");
    bench.world.runFor(60_000);

    assertThat(timeOfTurn()).isAfter(deadline);
    assertThat(notesOf("book")).hasSizeGreaterThan(1).doesNotHaveDuplicates();
  }

  @Test
  void aHooksCallIsRejected_itsNextAttemptPassesThePresentTime() {
    begin("hook", "reserve");
    bench.world.runFor(5000);
    bench.call("clerk/book", "note", Map.of("text", "open"));
    bench.world.runFor(60_000);

    assertThat(notesOf("book")).containsExactly("open", "reserved");
  }

  /** There are several attempts before the deadline, then a write and a failover. */
  private void retryAfterDeadline(String turn, String way) {
    holdCallsTo("gate");
    begin(turn, way);
    boolean isRequest = turn.equals("request");
    for (int i = 0; isRequest && i < 2; i++) {
      assertThat(work(way)).isEqualTo(Code.TIMEOUT);
    }
    bench.world.runFor(12_000);
    bench.call("clerk/x", "note", Map.of("text", "changed"));
    bench.restartHosts();
    holdCallsTo("nobody");
    bench.world.runFor(60_000);
    if (isRequest) {
      assertThat(work(way)).isEqualTo(Code.OK);
    }
    assertThat(timeOfTurn()).isAfter(deadline.minusSeconds(11));
  }

  private void begin(String turn, String way) {
    bench.call("clerk/x", "begin", Map.of("turn", turn, "way", way));
    deadline = Instant.ofEpochMilli(bench.nowMillis() + 10_000);
  }

  private Code work(String way) {
    return bench.await("clerk/x", "work", Map.of("way", way), "key").code();
  }

  private void holdCallsTo(String name) {
    bench.cluster.network.loses =
        it -> it instanceof Call call && call.getObject().equals("clerk/" + name);
  }

  private Instant timeOfTurn() {
    return Instant.parse(notesOf("x").getLast());
  }

  private List<String> notesOf(String name) {
    return bench
        .call("clerk/" + name, "notes", Map.of())
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }
}
