package io.tenure.simulation;

import static io.tenure.simulation.Actor.add;
import static io.tenure.simulation.Actor.call;
import static io.tenure.simulation.Actor.deed;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.simulation.Actor.Deed;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An independent call without a name is refused if it may pass the time, and only then. */
class UnnamedCallsTest {
  private static final String ADVICE = "Name it, as in independently(\"charge\")";
  private static final Deed NOW = deed("now");
  private static final Deed NOTE = deed("note", "book");

  private final Workbench bench = new Workbench(1, Cashier.class);

  static Stream<List<Deed>> afterTheClock() {
    return Stream.of(
        List.of(NOW, NOTE),
        List.of(NOW, deed("ticket", "book")),
        List.of(call("x", NOW), NOTE),
        List.of(call("x", call("y", NOW)), NOTE),
        List.of(deed("try", "x", NOW, deed("reject")), NOTE),
        List.of(NOW, call("x", NOTE)),
        List.of(deed("try", "x", deed("try", "y", NOW, NOTE))),
        List.of(deed("read the time", "unused"), NOTE),
        List.of(deed("read the time independently", "unused"), NOTE),
        List.of(deed("read the time independently", "x"), NOTE),
        List.of(deed("have it keep the time", "x"), deed("read", "x"), NOTE),
        List.of(deed("have it keep the time", "x"), call("x", NOTE)),
        List.of(deed("call under a name", "x", NOW, NOTE)),
        List.of(NOW, deed("call under a name", "x", NOTE)));
  }

  @ParameterizedTest
  @MethodSource("afterTheClock")
  void itMayPassTheTime_theTurnFailsAndSaysToNameIt(List<Deed> script) {
    Result result = play(script);

    assertThat(result.code()).isEqualTo(Code.OBJECT_FAILED);
    assertThat(result.explanation().detail()).contains("note of cashier/book", ADVICE);
    assertThat(notes()).isZero();
  }

  static Stream<List<Deed>> certain() {
    return Stream.of(
        List.of(NOTE, NOW),
        List.of(deed("id"), NOTE, call("x", NOW)),
        List.of(deed("have it keep the time", "x"), NOTE),
        List.of(deed("call independently", "x", NOW), NOTE),
        List.of(NOTE, NOW, deed("read independently", "x")),
        List.of(NOW, deed("have it draw a ticket", "x")));
  }

  @ParameterizedTest
  @MethodSource("certain")
  void itCannotPassAnotherTime_aRetryAppliesItOnce(List<Deed> start) {
    List<Deed> script =
        Stream.concat(start.stream(), Stream.of(deed("call briefly", "gate", add()))).toList();
    bench.cluster.network.loses = TellerBench.callsTo("cashier/gate")::test;
    assertThat(play(script).code()).isEqualTo(Code.TIMEOUT);
    bench.restartHosts();
    bench.cluster.network.loses = _ -> false;

    assertThat(play(script).code()).isEqualTo(Code.OK);
    assertThat(notes()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"send", "alarm", "hook"})
  void savedWorkReadsIndependentlyAfterTheClock_thatNeedsNoName(String kind) {
    play(List.of(deed(kind, "root", NOW, deed("read independently", "x"), add())));
    bench.world.runFor(3000);

    assertThat(bench.call("cashier/root", "total", Map.of()).asLong()).isOne();
  }

  @Test
  void aMessageIsRefused_itsSenderIsToldWhy() {
    var tellers = new TellerBench();
    Teller.NAMES_ITS_CALLS.set(false);
    tellers.beginAndStall("message", "time");

    assertThat(tellers.notesOf("x")).singleElement().asString().contains("came back", ADVICE);
    assertThat(tellers.notesOf("card")).isEmpty();
  }

  private Result play(List<Deed> script) {
    bench.call("cashier/x", "play", Map.of("script", List.of(add())));
    return bench.await("cashier/root", "play", Map.of("script", script), "key");
  }

  private int notes() {
    return bench.call("cashier/book", "notes", Map.of()).size();
  }
}
