package io.tenure.net;

import static io.tenure.net.GatheringOutbox.MOST_GATHERED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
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
}
