package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.host.lease.IdleRelease;
import io.tenure.host.object.CallCheck;
import io.tenure.host.reply.Replies;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Order;
import io.tenure.wire.Rejection;
import io.tenure.wire.Rejections;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Cases that the fuzzing in {@code ForgedMessagesTest} meets only in a long run. */
class ForgedCallTest {
  @Test
  void aSocketsCallNamesNoShard_itIsTurnedAway() {
    Call call = Call.newBuilder().setObject("a/b").setOrder(Order.getDefaultInstance()).build();

    assertThat(CallCheck.refusalOf(Address.edgeLane("edge", 0), call, Layout.NONE).getStatus())
        .isEqualTo(Status.NOT_HERE);
  }

  @Test
  void callsAreLargeOutsideTheirArguments_theHostHoldsOnlyItsBudgetOfThem() {
    List<Reply> replies = new ArrayList<>();
    var host =
        new StubbedHost(
            new ManualLoop(),
            _ -> {},
            IdleRelease.after(Duration.ofMinutes(1)),
            1 << 20,
            replies::add);
    Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);
    call.setMethod("get").getCallerBuilder().setClaims(ByteString.copyFrom(new byte[1 << 20]));

    for (int i = 0; i < 200; i++) {
      host.take(call.setObject("counter/" + i).build());
    }

    assertThat(replies).hasSizeGreaterThan(70).allMatch(it -> it.getStatus() == Status.OVERLOADED);
  }

  static Stream<ByteString> malformedRejections() {
    return Stream.of(
        ByteString.copyFrom(new byte[] {-1, -1}),
        Rejections.encode(Rejection.newBuilder().setCode("no").setData("{").build()));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("malformedRejections")
  void aCalleesRejectionIsMalformed_theSenderStillGetsAFailure(ByteString value) {
    Reply reply = Reply.newBuilder().setStatus(Status.REJECTED).setValue(value).build();

    assertThat(Replies.answerIn(reply).failure()).isNotNull();
  }
}
