package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.wire.Address;
import io.tenure.wire.Dismissal;
import io.tenure.wire.Hello;
import io.tenure.wire.KeepAlive;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several processes say hello under one id. */
class IncarnationGuardTest {
  private static final long FIRST = 1;
  private static final long SECOND = 2;

  private final Inbox inbox = new Inbox();
  private Transport transport = newTransport();

  /** The far end of one connection. */
  private final class Peer {
    final EmbeddedChannel channel = new EmbeddedChannel(new Connection(transport, null));

    Peer greet(long process) {
      return say(hello(process).build());
    }

    Peer say(Message message) {
      channel.writeInbound(new Frame(Address.host("self").mailbox(), 0, message));
      return this;
    }

    boolean isHeard() {
      int before = inbox.messages.size();
      if (channel.isOpen()) {
        say(Ping.getDefaultInstance());
      }
      return inbox.messages.size() > before;
    }

    List<Message> received() {
      List<Message> messages = new ArrayList<>();
      for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
        messages.add(Frame.readFrom(bytes, Frame.MAX_BODY_BYTES).message());
        bytes.release();
      }
      return messages;
    }

    void answerChallenge() {
      say(((KeepAlive) received().getLast()).toBuilder().setAnswer(true).build());
    }

    void letSecondsPass(int seconds) {
      for (int i = 0; i < seconds; i++) {
        channel.advanceTimeBy(1, TimeUnit.SECONDS);
        channel.runPendingTasks();
      }
    }
  }

  private Transport newTransport() {
    NodeInfo self = node("self").toBuilder().addRoles(Role.STORE).build();
    var fresh = new Transport(self, new EmbeddedChannel().eventLoop(), _ -> 0);
    fresh.register(Address.host("self"), inbox);
    return fresh;
  }

  private Peer established(long process) {
    Peer peer = new Peer().greet(process);
    assertThat(peer.isHeard()).isTrue();
    return peer;
  }

  private boolean isDismissed(long process) {
    return new Peer()
        .greet(process)
        .received()
        .contains(Dismissal.newBuilder().setProcess(process).build());
  }

  @Test
  void oneProcessHasTwoConnections_bothAreHeard() {
    Peer older = established(FIRST);
    established(FIRST);

    assertThat(older.isHeard()).isTrue();
  }

  @Test
  void incumbentAnswersTheChallenge_itsRivalIsNeverHeardAndIsDismissed() {
    Peer incumbent = established(FIRST);

    assertThat(new Peer().greet(SECOND).isHeard()).isFalse();
    incumbent.answerChallenge();

    assertThat(isDismissed(SECOND)).isTrue();
    assertThat(incumbent.isHeard()).isTrue();
  }

  @Test
  void incumbentStaysSilent_isReplacedAndDismissedIfItComesBack() {
    Peer incumbent = established(FIRST);

    new Peer().greet(SECOND);
    incumbent.letSecondsPass(3);
    established(SECOND).channel.close();

    assertThat(incumbent.isHeard()).isFalse();
    assertThat(isDismissed(FIRST)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 250, 500, 750})
  void whereverInTheSecondItsTicksFall_aSilentIncumbentLastsThreeSeconds(int offsetMillis) {
    Peer incumbent = established(FIRST);
    incumbent.channel.freezeTime();
    incumbent.channel.advanceTimeBy(2000 + offsetMillis, TimeUnit.MILLISECONDS);
    incumbent.channel.runPendingTasks();

    new Peer().greet(SECOND);
    incumbent.letSecondsPass(2);
    assertThat(incumbent.channel.isOpen()).isTrue();

    incumbent.letSecondsPass(1);
    assertThat(incumbent.channel.isOpen()).isFalse();
  }

  @Test
  void deadProcessesLastWordsComeLate_itsSuccessorIsNotDismissed() {
    Peer dead = established(FIRST);

    new Peer().greet(SECOND);
    dead.say(KeepAlive.newBuilder().setAnswer(true).build()).channel.close();

    assertThat(new Peer().greet(SECOND).isHeard()).isTrue();
  }

  @Test
  void deadProcessesHelloComesLate_itsSuccessorIsNotDismissed() {
    established(SECOND).channel.close();

    new Peer().greet(FIRST).channel.close();

    assertThat(new Peer().greet(SECOND).isHeard()).isTrue();
  }

  @Test
  void connectionIsOlderThanTheIncumbent_cannotReplaceIt() {
    var delayed = new Peer();
    established(SECOND).channel.close();

    assertThat(delayed.greet(FIRST).isHeard()).isFalse();
    assertThat(new Peer().greet(SECOND).isHeard()).isTrue();
  }

  /** This node has started since the first process was replaced, so it cannot know that. */
  @Test
  void replacedProcessWakesWhileItsSuccessorIsCutOff_theSuccessorStays() {
    established(SECOND).channel.close();
    established(FIRST).channel.close();

    assertThat(new Peer().greet(SECOND).isHeard()).isTrue();
    assertThat(isDismissed(FIRST)).isTrue();
  }

  @Test
  void replacedProcessIsStillConnectedWhenThePartitionEnds_itsSuccessorDisplacesIt() {
    Peer replaced = established(FIRST);

    Peer successor = new Peer().say(hello(SECOND).setIsEstablished(true).build());

    assertThat(replaced.isHeard()).isFalse();
    assertThat(successor.isHeard()).isTrue();
    assertThat(isDismissed(FIRST)).isTrue();
  }

  @Test
  void replacedProcessWasEstablishedToo_itDoesNotDisplaceItsSuccessor() {
    Peer successor = established(SECOND);

    assertThat(new Peer().say(hello(FIRST).setIsEstablished(true).build()).isHeard()).isFalse();
    successor.answerChallenge();

    assertThat(isDismissed(FIRST)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"5, 4", "5, 5"})
  void rivalIsNotKnownToHaveStartedLater_itDoesNotDisplaceAProcessThatAnswers(
      long incumbentsMillis, long rivalsMillis) {
    Peer incumbent = new Peer().say(hello(FIRST).setStartedMillis(incumbentsMillis).build());
    assertThat(incumbent.isHeard()).isTrue();
    Hello rival = hello(SECOND).setStartedMillis(rivalsMillis).setIsEstablished(true).build();

    assertThat(new Peer().say(rival).isHeard()).isFalse();
    assertThat(incumbent.isHeard()).isTrue();
    incumbent.answerChallenge();

    assertThat(new Peer().say(rival).received())
        .contains(Dismissal.newBuilder().setProcess(SECOND).build());
    assertThat(incumbent.isHeard()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, 5", "5, 5"})
  void replacedProcessIsNotKnownToHaveStartedLater_itIsDismissed(
      long replacedMillis, long successorsMillis) {
    Peer replaced = new Peer().say(hello(FIRST).setStartedMillis(replacedMillis).build());
    assertThat(replaced.isHeard()).isTrue();
    replaced.channel.close();

    Peer successor = new Peer().say(hello(SECOND).setStartedMillis(successorsMillis).build());
    assertThat(successor.isHeard()).isTrue();

    assertThat(isDismissed(FIRST)).isTrue();
  }

  @Test
  void turnedAwayProcessIsEstablishedButStartedEarlier_itStaysDismissed() {
    Peer incumbent = established(SECOND);
    new Peer().greet(FIRST);
    incumbent.answerChallenge();
    incumbent.channel.close();

    assertThat(new Peer().say(hello(FIRST).setIsEstablished(true).build()).isHeard()).isFalse();
  }

  @Test
  void processReplacesAnother_itIsTold_andWhoeverIsToldSoIsEstablished() {
    established(FIRST).channel.close();
    Dismissal notice = Dismissal.newBuilder().setProcess(FIRST).build();

    Peer successor = established(SECOND);

    assertThat(successor.received()).contains(notice);
    assertThat(transport.hello().getIsEstablished()).isFalse();
    successor.say(notice);
    assertThat(transport.hello().getIsEstablished()).isTrue();
  }

  @Test
  void peersHaveHeardThisProcessForTenSeconds_itIsEstablished() {
    established(FIRST);

    long laterNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(10);

    assertThat(transport.ownClaim.isEstablished(laterNanos)).isTrue();
  }

  /** A node that is cut off from the first process has since dismissed that one, and said so. */
  @Test
  void twinIsTurnedAwayButReplacesTheRunningProcessElsewhere_itIsTheOneThatIsLeft() {
    Peer running = established(FIRST);
    new Peer().greet(SECOND);
    running.answerChallenge();

    Peer twin = new Peer().say(hello(SECOND).setIsEstablished(true).build());

    assertThat(twin.isHeard()).isTrue();
    assertThat(running.isHeard()).isFalse();
    assertThat(isDismissed(FIRST)).isTrue();
    assertThat(new Peer().greet(SECOND).isHeard()).isTrue();
  }

  @Test
  void processWasHeardAndThenReplaced_itStaysDismissedThoughItIsEstablishedAndTheLatest() {
    established(SECOND).channel.close();
    established(3).channel.close();
    established(FIRST);

    assertThat(new Peer().say(hello(SECOND).setIsEstablished(true).build()).isHeard()).isFalse();
    assertThat(isDismissed(SECOND)).isTrue();
  }

  /** Expected to fail: see journal/bugs/twin-reaches-a-node-without-a-link.md. */
  @Test
  void newTwinHearsItsDismissalBeforeItIsToldOfItsPredecessor_oneOfThemIsLeft_expectedToFail() {
    Peer connected = established(FIRST);
    new Peer().greet(SECOND);
    connected.answerChallenge();
    boolean twinEnds = isDismissed(SECOND);

    // Another node, which has lost its connection with the running process and gets no new one.
    transport = newTransport();
    established(FIRST).channel.close();
    established(SECOND).channel.close();
    boolean runningProcessEnds = isDismissed(FIRST);

    assertThat(twinEnds).isTrue();
    assertThat(runningProcessEnds).isTrue();
  }

  @Test
  void laterProcessHasAClockThatIsBehind_onlyOneIsHeardAtATime_andOneIsLeft() {
    established(SECOND).channel.close();
    Peer successor = established(FIRST);

    Peer woken = new Peer().say(hello(SECOND).setIsEstablished(true).build());

    assertThat(successor.isHeard()).isFalse();
    assertThat(woken.isHeard()).isTrue();
    assertThat(isDismissed(FIRST)).isTrue();
  }

  @Test
  void dismissalArrives_countsOnlyIfItNamesThisProcess() {
    Peer peer = established(FIRST);
    long own = transport.hello().getProcess();

    peer.say(Dismissal.newBuilder().setProcess(own + 1).build());
    assertThat(transport.dismissal()).isNotDone();

    peer.say(Dismissal.newBuilder().setProcess(own).build());
    assertThat(transport.dismissal().getNow("")).contains("another process has the id self");
  }

  /** The first process has started before the second. */
  private static Hello.Builder hello(long process) {
    return Hello.newBuilder().setNode(node("peer")).setProcess(process).setStartedMillis(process);
  }

  private static NodeInfo node(String id) {
    return NodeInfo.newBuilder().setId(id).setRegion("a").setAddress("127.0.0.1:1").build();
  }
}
