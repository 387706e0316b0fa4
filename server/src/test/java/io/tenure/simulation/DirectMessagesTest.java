package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Events;
import io.tenure.wire.Methods;
import io.tenure.wire.Question;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Objects that admit sockets, know which is calling, send to some, and close them. */
class DirectMessagesTest {
  private static final String CLUB = "club/x";

  private record Whisper(Guest from, List<Guest> to) {}

  private final Workbench bench = new Workbench(1, Club.class);

  @Test
  void underAnyFaults_onlyAdmittedSocketsHearOnlyTheirOwnCommittedMessages_atMostOnce() {
    long delivered =
        LongStream.rangeClosed(1, Long.getLong("seeds", 300))
            .parallel()
            .map(
                seed -> {
                  long[] count = {0};
                  assertThatCode(() -> count[0] = storm(seed))
                      .as("seed %d", seed)
                      .doesNotThrowAnyException();
                  return count[0];
                })
            .sum();
    assertThat(delivered).isGreaterThan(10 * Long.getLong("seeds", 300));
  }

  private static long storm(long seed) {
    var bench = new Workbench(seed, Club.class);
    World world = bench.world;
    var nemesis = new Nemesis(world, bench.cluster);
    nemesis.strikeEvery(2000);
    List<Guest> guests = new ArrayList<>();
    Map<String, Whisper> whispers = new HashMap<>();
    for (int i = 0; i < 150; i++) {
      SimNode edge = world.pick(bench.cluster.edges);
      List<Guest> callers = guests.stream().filter(Guest::canCall).toList();
      if (edge.isRunning() && (callers.isEmpty() || world.chance(0.2))) {
        guests.add(new Guest(bench.cluster, edge, CLUB, world.chance(0.7) ? "secret" : "guess"));
      } else if (!callers.isEmpty()) {
        var whisper = new Whisper(world.pick(callers), List.of(world.pick(guests)));
        whispers.put("w" + i, whisper);
        whisper.from.call("whisper", whisperOf("w" + i, whisper.to, world.chance(0.1)), _ -> {});
      }
      world.runFor(world.random.nextInt(300));
    }
    nemesis.mendAll();
    world.runFor(25_000);

    JsonNode records = bench.call(CLUB, "records", Map.of());
    for (Guest guest : guests) {
      if (guest.isAdmitted) {
        assertThat(guest.password).isEqualTo("secret");
        assertThat(records.path("admissions").path(guest.seat.id()).asInt(0)).isOne();
      }
      assertThat(guest.messages).doesNotHaveDuplicates();
      for (String text : guest.messages.stream().filter(it -> !it.equals("welcome")).toList()) {
        assertThat(whispers.get(text).to).contains(guest);
        assertThat(records.path("senders").path(text).asString(""))
            .isEqualTo(whispers.get(text).from.seat.id());
      }
    }
    return guests.stream().mapToLong(guest -> guest.messages.size()).sum();
  }

  @Test
  void socketAsks_itIsWelcomedOrToldWhyNot() {
    Guest member = join(0, "secret");
    Guest stranger = join(0, "guess");

    assertThat(member.messages).containsExactly("welcome");
    assertThat(stranger.isAdmitted).isFalse();
    assertThat(stranger.refusal.explanation().objectsCode()).isEqualTo("wrong_password");
  }

  @Test
  void messageForOneSocket_goesToItsLaneAlone() {
    Guest sender = join(0, "secret");
    Guest receiver = join(1, "secret");
    Guest bystander = join(1, "secret");
    List<Object> sent = new ArrayList<>();
    bench.cluster.network.tap = sent::add;

    sender.call("whisper", whisperOf("psst", List.of(receiver), false), _ -> {});
    bench.world.runFor(2000);

    assertThat(receiver.messages).containsExactly("welcome", "psst");
    assertThat(bystander.messages).containsExactly("welcome");
    assertThat(sent).filteredOn(Events.class::isInstance).hasSize(1);
  }

  @Test
  void turnCannotBeSaved_itsMessageDoesNotLeave() {
    Guest guest = join(0, "secret");
    bench.cluster.stores.forEach(SimNode::freeze);

    guest.call("whisper", whisperOf("psst", List.of(guest), false), _ -> {});
    bench.world.runFor(500);
    assertThat(guest.messages).containsExactly("welcome");

    bench.cluster.stores.forEach(SimNode::thaw);
    bench.world.runFor(2000);
    assertThat(guest.messages).containsExactly("welcome", "psst");
  }

  @Test
  void objectClosesASocket_itIsToldWhy_andOthersStay() {
    Guest stays = join(0, "secret");
    Guest goes = join(0, "secret");

    bench.call(CLUB, "kick", Map.of("socket", goes.seat.id()));
    bench.call(CLUB, "kick", Map.of("socket", "no such socket"));
    bench.world.runFor(1000);

    assertThat(goes.refusal.explanation().objectsCode()).isEqualTo("kicked");
    assertThat(stays.refusal).isNull();
  }

  @Test
  void closeIsLostWithItsHost_theSocketIsClosedBeforeAnyLaterEvent() {
    Guest stays = join(1, "secret");
    Guest goes = join(1, "secret");
    SimNode edge = bench.cluster.edges.get(1);

    edge.freeze();
    bench.restartHosts();
    bench.insist(CLUB, "kick", Map.of("socket", goes.seat.id()));
    bench.restartHosts();
    bench.insist(CLUB, "announce", Map.of("times", 1));
    edge.thaw();
    bench.world.runFor(20_000);

    assertThat(stays.events).isEqualTo(3);
    assertThat(goes.events).isEqualTo(2);
    assertThat(goes.refusal.explanation().objectsCode()).isEqualTo("kicked");
  }

  @Test
  void moreClosesAreMissedThanAreKept_everySocketHasToConnectAgain() {
    Guest goes = join(1, "secret");
    SimNode edge = bench.cluster.edges.get(1);

    edge.freeze();
    bench.restartHosts();
    bench.insist(CLUB, "kick", Map.of("socket", goes.seat.id()));
    bench.insist(CLUB, "kickStrangers", Map.of("count", 1024));
    bench.restartHosts();
    bench.insist(CLUB, "announce", Map.of("times", 1));
    edge.thaw();
    bench.world.runFor(20_000);

    assertThat(goes.isStranded).isTrue();
    assertThat(goes.events).isOne();
  }

  @Test
  void moreClosesWereSeenThanAreKept_aFailoverClosesNoOtherSocket() {
    Guest stays = join(1, "secret");
    bench.call(CLUB, "kickStrangers", Map.of("count", 3000));
    bench.world.runFor(1000);

    bench.restartHosts();
    bench.insist(CLUB, "announce", Map.of("times", 1));
    bench.world.runFor(20_000);

    assertThat(stays.isStranded).isFalse();
    assertThat(stays.events).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {Methods.DELETE, "dissolve"})
  void deletionEmitsNothing_aSocketThatHasEveryEventIsReset(String method) {
    Guest guest = join(0, "secret");

    bench.call(CLUB, method, Map.of());
    bench.world.runFor(3000);

    assertThat(guest.events).isOne();
    assertThat(guest.resets).containsExactly(2L);
  }

  @Test
  void othersKeepJoiningFromTheStart_aSocketStillCatchesUp() {
    for (int i = 0; i < 20; i++) {
      bench.call(CLUB, "announce", Map.of("times", 10));
    }
    SimNode edge = bench.cluster.edges.get(1);
    Queue<Guest> newcomers = new ArrayDeque<>();
    for (int i = 0; i < 50; i++) {
      var newcomer = new Guest(bench.cluster, edge, CLUB, "secret");
      newcomer.isReady = false;
      newcomers.add(newcomer);
    }
    bench.world.runFor(3000);

    // While each page is fetched, one more begins to want the first.
    var first = new Guest(bench.cluster, edge, CLUB, "secret");
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Question asked
              && asked.hasReadEvents()
              && first.events < 200
              && !newcomers.isEmpty()) {
            newcomers.remove().isReady = true;
          }
        };
    bench.world.runFor(20_000);

    assertThat(newcomers).hasSizeBetween(1, 49);
    assertThat(first.events).isGreaterThanOrEqualTo(200);
  }

  @Test
  void readOnlyMethodAsksForItsSocket_itFails_sinceReadsAreShared() {
    List<Result> results = new ArrayList<>();
    join(0, "secret").call("whoAmI", Map.of(), results::add);
    bench.world.runFor(1000);

    assertThat(results).map(Result::code).containsExactly(Code.OBJECT_FAILED);
  }

  @Test
  void edgesAndHosts_agreeOnTheHooksName() {
    assertThat(Methods.CONNECT).isEqualTo(ObjectType.CONNECT_HOOK);
  }

  private Guest join(int edge, String password) {
    var guest = new Guest(bench.cluster, bench.cluster.edges.get(edge), CLUB, password);
    bench.world.runFor(3000);
    return guest;
  }

  private static Map<String, ?> whisperOf(String text, List<Guest> to, boolean rejects) {
    List<String> ids = to.stream().map(guest -> guest.seat.id()).toList();
    return Map.of("to", ids, "text", text, "rejects", rejects);
  }
}
