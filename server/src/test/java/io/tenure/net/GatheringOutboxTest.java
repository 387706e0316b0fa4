package io.tenure.net;

import static io.tenure.net.GatheringOutbox.MOST_GATHERED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.flow.ByteBudget;
import io.tenure.host.HostDispatcher;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.scheduling.HostLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Call;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import io.tenure.wire.Reply;
import io.tenure.wire.Unsubscribe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GatheringOutboxTest {
  private static final Address SENDER = Address.edgeLane("self", 0);
  private static final Address HOST = Address.host("self");

  @Test
  void parcelsAndSingleMessagesToOneMailbox_keepTheirOrderAndAreAllCounted() {
    var sender = new ManualLoop();
    var receiver = new ManualLoop();
    var inbox = new Inbox();
    var mailbox = new Mailbox(receiver, inbox, Mailbox.newBudget());
    var outbox = outboxTo(mailbox, sender);
    List<Message> sent = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      sent.add(
          i % 50 == 7
              ? Unsubscribe.newBuilder().setSubscription(i).build()
              : Call.newBuilder().setId(i).build());
    }

    sent.forEach(message -> outbox.send(HOST, message));
    sender.runFor(1);
    assertThat(mailbox.length()).isEqualTo(sent.size());

    receiver.runFor(1);
    assertThat(inbox.messages).containsExactlyElementsOf(sent);
    assertThat(mailbox.length()).isZero();
  }

  @Test
  void moreLargeCallsThanFit_overfillAMailboxByOneAtMostAndTheLossIsTold() {
    var sender = new ManualLoop();
    var receiver = new ManualLoop();
    var inbox = new Inbox();
    var outbox =
        outboxTo(new Mailbox(receiver, inbox, new ByteBudget(0, 8 << 20, 8 << 20)), sender);
    Call large = Call.newBuilder().setArguments(ByteString.copyFrom(new byte[1 << 20])).build();

    for (int i = 0; i < 60; i++) {
      outbox.send(HOST, large);
    }
    sender.runFor(1);
    receiver.runFor(1);

    assertThat(inbox.messages.size()).isEqualTo(8);
    assertThat(inbox.lostLinks).containsExactly("self");
  }

  @Test
  void theReceiverThrowsInAParcel_theLossIsTold_andLaterOnesArrive() {
    var loop = new ManualLoop();
    List<Long> taken = new ArrayList<>();
    List<String> lost = new ArrayList<>();
    var receiver =
        new Receiver() {
          @Override
          public void receive(Address from, Message call) {
            taken.add(12 / ((Call) call).getId());
          }

          @Override
          public void linkLost(String node) {
            lost.add(node);
          }
        };
    var mailbox = new Mailbox(loop, receiver, Mailbox.newBudget());
    var outbox = outboxTo(mailbox, loop);
    List.of(1, 0, 2).forEach(id -> outbox.send(HOST, Call.newBuilder().setId(id).build()));
    assertThatThrownBy(() -> loop.runFor(1)).isInstanceOf(ArithmeticException.class);

    outbox.send(HOST, Call.newBuilder().setId(3).build());
    loop.runFor(1);

    assertThat(taken).containsExactly(12L, 4L);
    assertThat(lost).containsExactly("self");
    assertThat(mailbox.length()).isZero();
  }

  @Test
  void callsForSeveralLoopsAmongOtherMessages_eachLoopGetsItsOwnInOrder() {
    var loop = new ManualLoop();
    List<Inbox> together = List.of(new Inbox(), new Inbox(), new Inbox());
    List<Inbox> singly = List.of(new Inbox(), new Inbox(), new Inbox());
    var outbox = outboxTo(new HostDispatcher(together), loop);

    for (int i = 0; i < 200; i++) {
      Message message =
          i % 9 == 4
              ? Unsubscribe.newBuilder().setSubscription(i).build()
              : Call.newBuilder().setObject("counter/" + i).build();
      outbox.send(HOST, message);
      new HostDispatcher(singly).receive(SENDER, message);
    }
    loop.runFor(1);

    for (int i = 0; i < together.size(); i++) {
      assertThat(together.get(i).messages)
          .hasSizeGreaterThan(40)
          .containsExactlyElementsOf(singly.get(i).messages);
    }
  }

  @Test
  void aPassSendsToManyAddresses_eachGetsItsOwnInOrder() {
    var loop = new ManualLoop();
    Map<Address, List<Long>> sent = new HashMap<>();
    var outbox =
        new GatheringOutbox(
            loop,
            (to, call) ->
                sent.computeIfAbsent(to, _ -> new ArrayList<>()).add(((Call) call).getId()));

    for (int i = 0; i < 30; i++) {
      outbox.send(Address.edgeLane("edge" + i % 5, i % 2), Call.newBuilder().setId(i).build());
    }
    loop.runFor(1);

    for (long i = 0; i < 10; i++) {
      assertThat(sent.get(Address.edgeLane("edge" + i % 5, (int) i % 2)))
          .containsExactly(i, i + 10, i + 20);
    }
  }

  private static GatheringOutbox outboxTo(Receiver receiver, ManualLoop sender) {
    return new GatheringOutbox(
        sender,
        new Outbox() {
          @Override
          public void send(Address to, Message message) {
            receiver.receive(SENDER, message);
          }

          @Override
          public void sendAll(Address to, List<Message> messages) {
            receiver.receiveAll(SENDER, messages);
          }
        });
  }

  @Test
  void inALongPass_messagesGoInBunchesAndTheRestAtItsEnd() {
    var loop = new ManualLoop();
    List<Long> sent = new ArrayList<>();
    var outbox = new GatheringOutbox(loop, (_, call) -> sent.add(((Call) call).getId()));

    for (int i = 0; i < MOST_GATHERED + 5; i++) {
      outbox.send(Address.host("one"), Call.newBuilder().setId(i).build());
    }
    assertThat(sent).hasSize(MOST_GATHERED);

    loop.runFor(1);
    assertThat(sent).hasSize(MOST_GATHERED + 5).isSorted();
  }

  @Test
  void batch_goesAheadOfWhatIsGatheredAndOfEveryWaitingTask() {
    List<Object> happened = new ArrayList<>();
    var over = new CompletableFuture<Void>();
    try (var loop = new HostLoop("host")) {
      var outbox = new GatheringOutbox(loop, (_, message) -> happened.add(message));
      loop.execute(
          () -> {
            loop.execute(() -> happened.add("a task"));
            outbox.send(Address.edgeLane("one", 0), Reply.getDefaultInstance());
            outbox.send(Address.replica("one", 1), Batch.getDefaultInstance());
            loop.execute(() -> loop.atEndOfPass(() -> over.complete(null)));
          });
      over.join();
    }

    assertThat(happened)
        .startsWith(Batch.getDefaultInstance())
        .hasSize(3)
        .contains("a task", Reply.getDefaultInstance());
  }
}
