package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.tenure.flow.ByteBudget;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.scheduling.HostLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.Entry;
import io.tenure.wire.Page;
import io.tenure.wire.Question;
import io.tenure.wire.RaftMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MailboxTest {
  @Test
  void behindMoreCallsThanFit_aRenewalsAnswerStillComesFirst() {
    var loop = new ManualLoop();
    List<Message> taken = new ArrayList<>();
    var mailbox = new Mailbox(loop, (_, message) -> taken.add(message), Mailbox.newBudget());
    for (int i = 0; i < 200_000; i++) {
      mailbox.receive(Address.edgeLane("edge", 0), Call.newBuilder().setId(i).build());
    }
    mailbox.receive(Address.replica("store", 1), BatchResult.getDefaultInstance());

    loop.runFor(1);

    assertThat(taken.getFirst()).isInstanceOf(BatchResult.class);
    assertThat(taken.stream().skip(1).map(call -> ((Call) call).getId()).toList()).isSorted();
  }

  @Test
  void theReceiverThrows_theLettersBehindThatOneAreNotLost() {
    var loop = new ManualLoop();
    List<Long> taken = new ArrayList<>();
    var mailbox =
        new Mailbox(
            loop, (_, message) -> taken.add(12 / ((Call) message).getId()), Mailbox.newBudget());
    for (int id = 0; id < 3; id++) {
      mailbox.receive(Address.edgeLane("edge", 0), Call.newBuilder().setId(id).build());
    }
    assertThatThrownBy(() -> loop.runFor(1)).isInstanceOf(ArithmeticException.class);

    mailbox.receive(Address.edgeLane("edge", 0), Call.newBuilder().setId(3).build());
    loop.runFor(1);

    assertThat(taken).containsExactly(12L, 6L, 4L);
    assertThat(mailbox.length()).isZero();
  }

  @Test
  void aHostsLoopHasThousandsOfTurnsWaiting_aRenewalsAnswerOvertakesThem() {
    try (var loop = new HostLoop("host")) {
      var turnsBefore = new CompletableFuture<Integer>();
      var turns = new AtomicInteger();
      var mailbox =
          new Mailbox(loop, (_, _) -> turnsBefore.complete(turns.get()), Mailbox.newBudget());

      loop.execute(
          () -> {
            for (int i = 0; i < 5000; i++) {
              loop.execute(turns::incrementAndGet);
            }
            mailbox.receive(Address.replica("store", 1), BatchResult.getDefaultInstance());
          });

      assertThat(turnsBefore.join()).isLessThan(100);
    }
  }

  @Test
  void largePagesOfStateAreWaiting_aRenewalsAnswerStillComesFirst() {
    var loop = new ManualLoop();
    List<Message> taken = new ArrayList<>();
    var mailbox = new Mailbox(loop, (_, message) -> taken.add(message), Mailbox.newBudget());
    Entry.Builder large = Entry.newBuilder().setValue(ByteString.copyFrom(new byte[1 << 20]));
    mailbox.receive(
        Address.replica("store", 1),
        Answer.newBuilder().setPage(Page.newBuilder().addEntries(large)).build());
    mailbox.receive(Address.replica("store", 1), BatchResult.getDefaultInstance());

    loop.runFor(1);

    assertThat(taken).hasSize(2).first().isInstanceOf(BatchResult.class);
  }

  @Test
  void withMoreUrgentBytesThanFit_theRestIsDroppedButRaftIsHeard() {
    var loop = new ManualLoop();
    var inbox = new Inbox();
    var mailbox = new Mailbox(loop, inbox, new ByteBudget(0, 64 << 20, 64 << 20));
    Question large = Question.newBuilder().setObject("x".repeat(1 << 20)).build();

    for (int i = 0; i < 128; i++) {
      mailbox.receive(Address.host("forger"), large);
    }
    mailbox.receive(Address.raft("store"), RaftMessage.getDefaultInstance());
    loop.runFor(1);

    assertThat(inbox.messages.size()).isEqualTo(64 + 1);
    assertThat(inbox.lostLinks).containsExactly("forger");
  }

  @Test
  void batchesHaveManyTinyFields_theyCountAtTheirDecodedSize() {
    int budgetBytes = 64 << 20;
    int fields = 100_000;
    int leastBytesOfADecodedField = 16;
    var loop = new ManualLoop();
    var inbox = new Inbox();
    var mailbox = new Mailbox(loop, inbox, new ByteBudget(0, budgetBytes, budgetBytes));
    Page.Builder rows =
        Page.newBuilder().addAllEntries(Collections.nCopies(fields, Entry.getDefaultInstance()));
    Answer page = Answer.newBuilder().setPage(rows).build();

    for (int i = 0; i < 1000; i++) {
      mailbox.receive(Address.host("forger"), page);
    }
    loop.runFor(1);

    long heldBytes = (long) inbox.messages.size() * fields * leastBytesOfADecodedField;
    assertThat(heldBytes).isLessThan(2L * budgetBytes);
  }

  @ParameterizedTest
  @MethodSource("messagesOfTenThousandTinyFields")
  void otherMessagesHaveManyTinyFields_theyCountAtTheirDecodedSizeToo(Message message) {
    var loop = new ManualLoop();
    var inbox = new Inbox();
    var mailbox = new Mailbox(loop, inbox, new ByteBudget(0, 16 << 20, 16 << 20));

    for (int i = 0; i < 1000; i++) {
      mailbox.receive(Address.host("forger"), message);
    }
    loop.runFor(1);

    assertThat(inbox.messages.size()).isBetween(1, 100);
  }

  static List<Named<Message>> messagesOfTenThousandTinyFields() {
    var repeats = UnknownFieldSet.Field.newBuilder();
    IntStream.range(0, 10_000).forEach(repeats::addVarint);
    var unknown = UnknownFieldSet.newBuilder().addField(15, repeats.build()).build();
    Answer.Builder page = Answer.newBuilder();
    page.getPageBuilder().addEntriesBuilder().setUnknownFields(unknown);
    Call.Builder call = Call.newBuilder();
    call.getOriginBuilder().addAllWaiting(Collections.nCopies(10_000, ""));
    Call withPayload = call.clone().setArguments(ByteString.copyFrom(new byte[30_000])).build();
    return List.of(
        named("unknown fields", page.build()),
        named("empty texts", call.build()),
        named("empty texts beside a larger payload", withPayload));
  }

  /** Expected to fail: see journal/bugs/peer-fills-a-node-through-its-links.md. */
  @Test
  void oneHostFloodsAShard_anothersBatchStillGetsThrough_expectedToFail() {
    var loop = new ManualLoop();
    var inbox = new Inbox();
    var mailbox = new Mailbox(loop, inbox, new ByteBudget(0, 16 << 20, 16 << 20));
    Batch.Builder dense = Batch.newBuilder();
    dense.addAllOldOperations(Collections.nCopies(100_000, ByteString.EMPTY));
    Batch honest = Batch.newBuilder().setTenancy(7).build();

    for (int i = 0; i < 100; i++) {
      mailbox.receive(Address.host("forger"), dense.build());
    }
    mailbox.receive(Address.host("honest"), honest);
    loop.runFor(1);

    assertThat(inbox.messages.size()).isPositive();
    assertThat(inbox.messages.contains(honest)).isFalse();
  }

  @Test
  void withMoreBytesThanFit_theRestIsDroppedAndTheLinkReportedLost() {
    var loop = new ManualLoop();
    var inbox = new Inbox();
    var mailbox = new Mailbox(loop, inbox, new ByteBudget(0, 64 << 20, 64 << 20));
    Address edge = Address.edgeLane("edge", 0);
    Call large = Call.newBuilder().setArguments(ByteString.copyFrom(new byte[1 << 20])).build();
    int fitting = 64;

    for (int i = 0; i < 2 * fitting; i++) {
      mailbox.receive(edge, large);
    }
    loop.runFor(1);

    assertThat(inbox.messages.size()).isEqualTo(fitting);
    assertThat(inbox.lostLinks).containsExactly("edge");

    mailbox.receive(edge, large);
    loop.runFor(1);

    assertThat(inbox.messages.size()).as("once it has drained").isEqualTo(fitting + 1);
  }
}
