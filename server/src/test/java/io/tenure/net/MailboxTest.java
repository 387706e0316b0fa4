package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MailboxTest {
  @Test
  void behindMoreCallsThanFit_aRenewalsAnswerStillComesFirst() {
    var loop = new ManualLoop();
    List<Message> taken = new ArrayList<>();
    var mailbox = new Mailbox(loop, (_, message) -> taken.add(message));
    for (int i = 0; i < 200_000; i++) {
      mailbox.receive(Address.edgeLane("edge", 0), Call.newBuilder().setId(i).build());
    }
    mailbox.receive(Address.replica("store", 1), BatchResult.getDefaultInstance());

    loop.runFor(1);

    assertThat(taken.getFirst()).isInstanceOf(BatchResult.class);
    assertThat(taken.stream().skip(1).map(call -> ((Call) call).getId()).toList()).isSorted();
  }
}
