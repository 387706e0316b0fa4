package io.tenure.raft.election;

import static io.tenure.raft.election.Incarnations.Verdict.HEED;
import static io.tenure.raft.election.Incarnations.Verdict.RECEIVER_SUPERSEDED;
import static io.tenure.raft.election.Incarnations.Verdict.SENDER_SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.raft.Placement;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.election.Incarnations.Verdict;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The replicas a, b and c start at time 100, and are let in together. */
class IncarnationsTest {
  private static final Placement MAP = new Placement(1, List.of("a", "b", "c"), true, 1);

  private record Life(ReplicaId id, Incarnations incarnations) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Life a = start("a", 100);
  private final Life b = start("b", 100);
  private final Life c = start("c", 100);

  @BeforeEach
  void letIn() {
    passGate(a, b, c);
    passGate(b, a, c);
    passGate(c, a, b);
  }

  @Test
  void aPeerRestarts_itIsHeeded_andItsFormerLifeIsNot() {
    Life next = start("c", 200);
    passGate(next, a, b);

    assertThat(send(next, a)).isEqualTo(HEED);
    assertThat(send(c, a)).isEqualTo(SENDER_SUPERSEDED);
    assertThat(send(a, c)).isEqualTo(RECEIVER_SUPERSEDED);
  }

  @Test
  void theClockOfARestartedPeerIsBehind_itTakesAHigherNumber() {
    Life next = start("c", 50);

    assertThat(send(next, a)).isEqualTo(SENDER_SUPERSEDED);
    assertThat(send(a, next)).isEqualTo(HEED);

    assertThat(send(next, a)).isEqualTo(HEED);
    assertThat(send(c, a)).isEqualTo(SENDER_SUPERSEDED);
  }

  @Test
  void aReplicaRestartsAndHearsTheReplacedProcessFirst_theThirdSetsItRight() {
    passGate(start("c", 200), a, b);
    Life restarted = start("b", 300);

    assertThat(send(c, restarted)).isEqualTo(HEED);
    send(a, restarted);

    assertThat(send(c, restarted)).isEqualTo(SENDER_SUPERSEDED);
  }

  @Test
  void bothPeersRestartBesideTheReplacedProcess_itsSuccessorMustPassItsGateAgain() {
    Life successor = start("c", 200);
    passGate(successor, a, b);
    Life newA = start("a", 300);
    Life newB = start("b", 300);
    passGate(newA, newB, c);
    passGate(newB, newA, c);

    assertThat(send(successor, newB)).isEqualTo(SENDER_SUPERSEDED);
    assertThat(send(newB, successor)).isEqualTo(RECEIVER_SUPERSEDED);
  }

  @Test
  void aPeerRestartedWhileThisReplicaWasNoVoterAndCutOff_itIsHeeded() {
    Life next = start("a", 200);
    passGate(next, b);

    assertThat(send(next, c)).isEqualTo(HEED);
  }

  @Test
  void thisReplicaIsOpenedAgainWhileAPeerRestarts_neitherHearsTheOther_thePeerIsHeeded() {
    Life next = start("a", 200);
    passGate(next, b);
    c.incarnations.begin(300);
    passGate(c, b);

    assertThat(send(next, c)).isEqualTo(HEED);
    assertThat(send(c, next)).isEqualTo(HEED);
  }

  @Test
  void aPeerRunsAVersionWithoutIncarnations_itIsHeeded() {
    assertThat(a.incarnations.receive(c.id, ByteString.EMPTY, MAP)).isEqualTo(HEED);
  }

  @Test
  void aHeaderIsCutShortOrHuge_itsMessageIsDropped_andNothingIsLearned() {
    ByteString header = c.incarnations.header();
    ByteString before = a.incarnations.header();
    ByteString huge = ByteString.copyFrom(Collections.nCopies(10_000, header));

    for (ByteString bad : List.of(header.substring(0, header.size() - 1), huge)) {
      assertThat(a.incarnations.receive(c.id, bad, MAP)).isEqualTo(Verdict.DAMAGED);
    }
    assertThat(a.incarnations.header()).isEqualTo(before);
  }

  private Life start(String node, long nowMillis) {
    var id = ReplicaId.parse(node);
    var incarnations = new Incarnations(id, random);
    incarnations.begin(nowMillis);
    return new Life(id, incarnations);
  }

  private static void passGate(Life life, Life... peers) {
    for (Life peer : peers) {
      assertThat(send(life, peer)).isEqualTo(HEED);
      assertThat(send(peer, life)).isEqualTo(HEED);
    }
    life.incarnations.gateOpened();
  }

  private static Verdict send(Life from, Life to) {
    return to.incarnations.receive(from.id, from.incarnations.header(), MAP);
  }
}
