package io.tenure.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Echo;
import io.tenure.wire.Farewell;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two nodes, joined by a wire that the test works by hand. */
class IdleLinkTest {
  private static final Echo MESSAGE = Echo.newBuilder().setSentNanos(7).build();

  private final End caller = new End("caller");
  private final End callee = new End("callee");

  private static final class End {
    final EmbeddedChannel home = new EmbeddedChannel();
    final Inbox inbox = new Inbox();
    final Address address;
    final Transport transport;
    EmbeddedChannel channel;

    End(String id) {
      address = Address.host(id);
      transport = new Transport(node(id), home.eventLoop(), _ -> 0);
      transport.register(address, inbox);
    }

    void send(End to) {
      transport.outbox(address).send(to.address, MESSAGE);
      home.runPendingTasks();
    }

    void passSecond() {
      channel.freezeTime();
      for (int i = 0; i < 10; i++) {
        channel.advanceTimeBy(100, MILLISECONDS);
        channel.runPendingTasks();
      }
    }

    boolean carryTo(End other) {
      boolean hadSome = !channel.outboundMessages().isEmpty();
      while (!channel.outboundMessages().isEmpty()) {
        other.channel.writeInbound((Object) channel.readOutbound());
      }
      return hadSome;
    }

    void gainPeers(int count) {
      for (int i = 0; i < count; i++) {
        new EmbeddedChannel(new Connection(transport, null))
            .writeInbound(
                Frame.of(
                    Hello.newBuilder().setStartedMillis(1).setNode(node("other-" + i)).build()));
      }
    }
  }

  @BeforeEach
  void connect() {
    caller.channel =
        new EmbeddedChannel(new FrameDecoder(), new Connection(caller.transport, _ -> {}));
    callee.channel =
        new EmbeddedChannel(new FrameDecoder(), new Connection(callee.transport, null));
    carryAll();
  }

  @Test
  void aLinkAmongManyIsLongUnused_itClosesAndNobodyHearsOfALoss() {
    caller.gainPeers(Transport.LINKS_ALWAYS_KEPT);

    passSeconds(2 * Silence.TICKS_WHEN_UNUSED);

    assertThat(caller.channel.isOpen()).isFalse();
    assertThat(callee.channel.isOpen()).isFalse();
    assertThat(caller.inbox.lostLinks).isEmpty();
    assertThat(callee.inbox.lostLinks).isEmpty();
  }

  @Test
  void aNodeOfALargeClusterHasOnlyOneLink_itClosesAllTheSame() {
    for (int i = 0; i < Transport.LINKS_ALWAYS_KEPT; i++) {
      caller.transport.locate(node("other-" + i));
    }

    passSeconds(2 * Silence.TICKS_WHEN_UNUSED);

    assertThat(caller.channel.isOpen()).isFalse();
  }

  @Test
  void theClusterIsSmall_anUnusedOneStays() {
    caller.gainPeers(Transport.LINKS_ALWAYS_KEPT - 1);

    passSeconds(2 * Silence.TICKS_WHEN_UNUSED);

    assertThat(caller.channel.isOpen()).isTrue();
  }

  @Test
  void aLinkIsKeptWarm_itStaysThoughUnused() {
    caller.gainPeers(Transport.LINKS_ALWAYS_KEPT);
    caller.transport.keepWarm(Set.of("callee"));

    passSeconds(2 * Silence.TICKS_WHEN_UNUSED);

    assertThat(caller.channel.isOpen()).isTrue();
    assertThat(caller.transport.isHostInUse("callee")).isFalse();
  }

  /** Otherwise each link that is kept warm would call for more. */
  @Test
  void aLinkIsNewAndHasCarriedNothing_itIsNotInUse() {
    assertThat(caller.transport.isHostInUse("callee")).isFalse();
  }

  /** Otherwise an idle edge would warm the standbys of its relay, and of whoever measured it. */
  @Test
  void aPeerSpeaksOnlyAsAMember_itsHostIsNotInUse() {
    callee.transport.outbox(Address.member("callee")).send(caller.address, MESSAGE);
    callee.home.runPendingTasks();
    carryAll();

    assertThat(caller.inbox.messages).containsExactly(MESSAGE);
    assertThat(caller.transport.isHostInUse("callee")).isFalse();
  }

  @Test
  void aHostHasLongSaidNothing_itIsNoLongerInUse() {
    callee.send(caller);
    passSeconds(2 * Silence.TICKS_WHEN_UNUSED);

    assertThat(caller.transport.isHostInUse("callee")).isFalse();
  }

  @Test
  void onlyTheOtherEndSends_theLinkStays() {
    caller.gainPeers(Transport.LINKS_ALWAYS_KEPT);

    for (int i = 0; i < 4; i++) {
      callee.send(caller);
      passSeconds(Silence.TICKS_WHEN_UNUSED / 2);
    }

    assertThat(caller.channel.isOpen()).isTrue();
    assertThat(caller.transport.isHostInUse("callee")).isTrue();
  }

  @Test
  void aBacklogTakesLongToCrossTheWire_theLinkStays_thoughQuestionsWaitBehindIt() {
    Call large = Call.newBuilder().setArguments(ByteString.copyFrom(new byte[100_000])).build();
    caller.transport.outbox(caller.address).send(callee.address, large);
    caller.home.runPendingTasks();
    ByteBuf backlog = caller.channel.readOutbound();

    while (backlog.isReadable() && caller.channel.isOpen()) {
      callee.channel.writeInbound(backlog.readBytes(Math.min(5000, backlog.readableBytes())));
      caller.passSecond();
      callee.passSecond();
      callee.carryTo(caller);
    }
    backlog.release();

    assertThat(caller.inbox.lostLinks).isEmpty();
    assertThat(callee.inbox.messages).containsExactly(large);
  }

  @Test
  void aMessageCrossesTheFarewell_itArrives() {
    awaitFarewell();

    callee.send(caller);
    carryAll();

    assertThat(caller.channel.isOpen()).isFalse();
    assertThat(caller.inbox.messages).containsExactly(MESSAGE);
    assertThat(callee.inbox.lostLinks).isEmpty();
  }

  @Test
  void aMessageIsSentAfterTheFarewell_itWaitsForTheNextConnection() {
    awaitFarewell();

    caller.send(callee);
    caller.carryTo(callee);
    assertThat(callee.inbox.messages).isEmpty();
    // The same process has not been replaced, so it may come in while the old connection ends.
    connect();

    assertThat(callee.inbox.messages).containsExactly(MESSAGE);
  }

  @Test
  void theConnectionBreaksAmidTheFarewells_bothEndsHearOfALoss() {
    awaitFarewell();
    callee.send(caller);
    caller.carryTo(callee);

    caller.channel.close();
    callee.channel.close();

    assertThat(caller.inbox.lostLinks).containsOnly("callee");
    assertThat(callee.inbox.lostLinks).containsOnly("caller");
  }

  @Test
  void theFarewellIsNeverAnswered_theLinkIsLost() {
    awaitFarewell();

    for (int i = 0; i < 5; i++) {
      caller.passSecond();
    }

    assertThat(caller.inbox.lostLinks).containsOnly("callee");
  }

  @Test
  void theFarewellIsReturnedButNeverAnswered_theLinkIsLost() {
    awaitFarewell();
    caller.channel.pipeline().fireChannelRead(Frame.of(Farewell.getDefaultInstance()));

    for (int i = 0; i < 20; i++) {
      caller.passSecond();
    }

    assertThat(caller.inbox.lostLinks).containsOnly("callee");
  }

  @Test
  void aMessageCrossesTheFarewellAndThenTheRouteDies_theLinkIsLostAsSoonAsABusyOne() {
    awaitFarewell();
    callee.send(caller);
    callee.carryTo(caller);
    assertThat(caller.inbox.messages).containsExactly(MESSAGE);

    caller.send(callee);
    for (int i = 0; i < 6; i++) {
      caller.passSecond();
    }

    assertThat(caller.inbox.lostLinks).containsOnly("callee");
  }

  @Test
  void onlyOneEndHasItsAnswerAndTheOtherDropsAMessage_bothHearOfItByTheNextConnection() {
    awaitFarewell();
    caller.carryTo(callee);
    callee.send(caller);
    callee.carryTo(caller);
    callee.channel.close();

    connect();

    assertThat(caller.inbox.messages).isEmpty();
    assertThat(callee.inbox.lostLinks).containsOnly("caller");
    assertThat(caller.inbox.lostLinks).containsOnly("callee");
  }

  @Test
  void aLinkThatClosedQuietlyIsOpenedAgain_nobodyHearsOfALoss() {
    awaitFarewell();
    carryAll();

    connect();

    assertThat(caller.inbox.lostLinks).isEmpty();
    assertThat(callee.inbox.lostLinks).isEmpty();
  }

  @Test
  void aPeerTakesSecondsToSayHello_onlyANodeThatIsJoiningWaits() {
    var newcomer = new End("newcomer");
    caller.transport.belongTo("cluster");
    for (End end : List.of(newcomer, caller)) {
      end.channel = new EmbeddedChannel(new Connection(end.transport, _ -> {}));
      for (int i = 0; i < 8; i++) {
        end.passSecond();
      }
    }

    assertThat(newcomer.channel.isOpen()).isTrue();
    assertThat(caller.channel.isOpen()).isFalse();
  }

  /** Returns with the caller's farewell still on the wire. */
  private void awaitFarewell() {
    passSeconds(2 * Silence.TICKS_WHEN_UNUSED);
    caller.gainPeers(Transport.LINKS_ALWAYS_KEPT);
    caller.passSecond();
  }

  private void passSeconds(int count) {
    for (int i = 0; i < count; i++) {
      caller.passSecond();
      callee.passSecond();
      carryAll();
    }
  }

  private void carryAll() {
    boolean isMoving = true;
    while (isMoving) {
      isMoving = caller.carryTo(callee);
      isMoving |= callee.carryTo(caller);
    }
  }

  private static NodeInfo node(String id) {
    return NodeInfo.newBuilder().setId(id).setRegion("a").setAddress("127.0.0.1:1").build();
  }
}
