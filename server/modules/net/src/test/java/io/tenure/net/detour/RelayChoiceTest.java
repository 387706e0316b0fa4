package io.tenure.net.detour;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.net.detour.RelayChoice.Candidate;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node's region is the first letter of its id. */
class RelayChoiceTest {
  private static final int PER_REGION = 20;
  private static final List<Candidate> ALL = candidates(_ -> true);

  @Test
  void thePeerIsInAnotherRegion_oneNodeOfEachRegionIsTried() {
    assertThat(choose("a0", "b0", ALL, 0))
        .map(id -> id.substring(0, 1))
        .containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void attemptsKeepFailing_everyOtherNodeGetsItsTurn() {
    assertThat(
            IntStream.range(0, PER_REGION)
                .boxed()
                .flatMap(attempt -> choose("a0", "b0", ALL, attempt).stream())
                .distinct())
        .hasSize(3 * PER_REGION - 2)
        .doesNotContain("a0", "b0");
  }

  @Test
  void manySeekOnePeer_theyAskTheSameRelay() {
    assertThat(ids("a").map(self -> choose(self, "b0", ALL, 0).getFirst()).distinct()).hasSize(1);
  }

  @Test
  void oneSeeksManyPeers_theyAreSpreadOverTheRelays() {
    assertThat(ids("b").map(peer -> choose("a0", peer, ALL, 0).getFirst()).distinct())
        .hasSizeGreaterThan(PER_REGION / 3);
  }

  @Test
  void fewAreConnected_theyArePreferredAndNobodyInThePeersRegionIsDialled() {
    List<String> relays = choose("a0", "b0", candidates("c7"::equals), 0);

    assertThat(relays).hasSize(2).startsWith("c7").noneMatch(id -> id.startsWith("b"));
  }

  @Test
  void theOneConnectedRelayIsOfNoUse_aFewOthersAreDialledAndTheSameForEveryPeer() {
    List<Candidate> all = candidates("c7"::equals);

    assertThat(
            ids("b")
                .flatMap(peer -> IntStream.range(0, 9).mapToObj(i -> choose("a0", peer, all, i)))
                .map(List::getFirst)
                .distinct())
        .hasSize(RelayChoice.FEWEST_OF_A_KIND);
  }

  @Test
  void anyOneNodeMayBeTheOnlyRelay_itIsAskedWithinTenSeconds() {
    assertThat(askedWithin(Duration.ofSeconds(10), ALL)).hasSize(3 * PER_REGION - 2);
  }

  @Test
  void theOnlyRelayIsNotConnectedAndThreeOfItsRegionAre_itIsAskedWithinTenSeconds() {
    List<Candidate> all = candidates(Set.of("c0", "c1", "c2")::contains);

    assertThat(askedWithin(Duration.ofSeconds(10), all)).hasSize(3 * PER_REGION - 2);
  }

  @Test
  void thoseAskedTurnOutToBeOutOfReach_noOtherIsSkippedAndNoneIsAskedAgain() {
    Set<String> asked = new HashSet<>();
    for (int attempt = 0; attempt < 10; attempt++) {
      List<Candidate> all =
          ALL.stream()
              .map(it -> new Candidate(it.node(), false, asked.contains(it.node().getId())))
              .toList();
      assertThat(choose("a0", "b0", all, attempt)).allMatch(asked::add);
    }

    assertThat(asked).hasSize(3 * PER_REGION - 2);
  }

  @Test
  void aRegionIsLost_theSweepsForAllItsNodesDialTheSameFew() {
    List<Candidate> all = candidates(Set.of("c0", "c1", "c2")::contains);

    assertThat(
            ids("b")
                .flatMap(
                    peer -> choose("a0", peer, all, RelayChoice.ATTEMPTS_BEFORE_SWEEP).stream())
                .filter(id -> id.startsWith("c"))
                .distinct())
        .hasSizeLessThanOrEqualTo(3 + RelayChoice.SWEEP_STEP);
  }

  /** Expected to fail: see journal/bugs/search-misses-the-only-relay.md. */
  @Test
  void theOnlyRelayIsOneOfAHundred_itIsAskedWithinTenSeconds_expectedToFail() {
    List<Candidate> all =
        IntStream.range(0, 100).mapToObj(i -> new Candidate(node("c" + i), false, false)).toList();
    assertThat(askedWithin(Duration.ofMinutes(2), all)).hasSameSizeAs(all);

    Set<String> asked = askedWithin(Duration.ofSeconds(10), all);

    assertThat(asked).hasSize(27);
  }

  /** The relays that a0 asks for a way to b0, if it seeks no other peer and none answers. */
  private static Set<String> askedWithin(Duration time, List<Candidate> all) {
    var searches = new RetrySchedule<String>(0);
    searches.add("b0", 0);
    Set<String> asked = new HashSet<>();
    long tickNanos = Duration.ofMillis(100).toNanos();
    for (long nowNanos = 0; nowNanos <= time.toNanos(); nowNanos += tickNanos) {
      for (var attempt : searches.takeDue(_ -> true, nowNanos)) {
        asked.addAll(choose("a0", attempt.key(), all, attempt.number()));
      }
    }
    return asked;
  }

  private static List<String> choose(String self, String peer, List<Candidate> all, int attempt) {
    return RelayChoice.of(node(self), node(peer), all, attempt);
  }

  private static List<Candidate> candidates(Predicate<String> isConnected) {
    return Stream.of("a", "b", "c")
        .flatMap(RelayChoiceTest::ids)
        .map(id -> new Candidate(node(id), isConnected.test(id), false))
        .toList();
  }

  private static Stream<String> ids(String region) {
    return IntStream.range(0, PER_REGION).mapToObj(i -> region + i);
  }

  private static NodeInfo node(String id) {
    return NodeInfo.newBuilder().setId(id).setRegion(id.substring(0, 1)).build();
  }
}
