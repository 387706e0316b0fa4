package io.tenure.net;

import static io.tenure.net.GatheringOutbox.MOST_GATHERED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatheringOutboxTest {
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
  void batch_goesAtOnceAndAheadOfWhatIsGathered() {
    List<Message> sent = new ArrayList<>();
    var outbox = new GatheringOutbox(new ManualLoop(), (_, message) -> sent.add(message));

    outbox.send(Address.edgeLane("one", 0), Reply.getDefaultInstance());
    outbox.send(Address.replica("one", 1), Batch.getDefaultInstance());
    assertThat(sent).containsExactly(Batch.getDefaultInstance());
  }
}
