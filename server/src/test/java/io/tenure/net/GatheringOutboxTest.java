package io.tenure.net;

import static io.tenure.net.GatheringOutbox.MOST_GATHERED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import io.tenure.runtime.scheduling.HostLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
            loop.execute(() -> over.complete(null));
          });
      over.join();
    }

    assertThat(happened)
        .containsExactly(Batch.getDefaultInstance(), "a task", Reply.getDefaultInstance());
  }
}
