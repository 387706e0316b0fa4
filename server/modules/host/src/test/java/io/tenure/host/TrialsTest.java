package io.tenure.host;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.cluster.Layout;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.quillroom.Counter;
import io.tenure.runtime.Application;
import io.tenure.runtime.Turns;
import io.tenure.wire.Answer;
import io.tenure.wire.Call;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read of a name for which a replica of the directory, perhaps a lagging one, knew no home. */
class TrialsTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Reply> replies = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop, Turns.unwatchedOn(loop), IdleRelease.after(ofMinutes(10)), 1L << 30, replies::add);

  private Application jar = Application.of(Counter.class);

  @BeforeEach
  void read() {
    ClusterMap.Builder map = host.layout.map().toBuilder();
    map.getGroupsBuilder(0).setFounded(true);
    map.addGroupsBuilder().setId(1).setKind(Group.Kind.PARTITION).addMembers("a-1");
    host.layout = new Layout(map.build());
    host.types = name -> jar.type(name);
    host.take(Call.newBuilder().setId(1).setObject("counter/x").setMethod("get").build());
    loop.runFor(100);
  }

  @Test
  void theLeaderConfirmsTheMiss_onlyThenDoesTheReadRun() {
    assertThat(replies).isEmpty();

    confirm(0);

    assertThat(replies).extracting(Reply::getStatus).containsExactly(Status.OK);
  }

  @Test
  void theNameIsInUseAfterAll_theReadDoesNotRunAndTheEdgeIsToldTheHome() {
    confirm(7);

    assertThat(replies).extracting(Reply::getStatus).containsExactly(Status.NOT_HERE);
    assertThat(replies.getFirst().getHome()).isEqualTo(7);
  }

  @Test
  void aReloadHasMadeTheMethodAWriteMeanwhile_itIsNotAcknowledgedFromEmptyState() {
    jar = Application.of(Reloaded.Counter.class);

    confirm(0);

    assertThat(replies).extracting(Reply::getStatus).containsExactly(Status.NOT_HERE);
  }

  static final class Reloaded {
    public static final class Counter extends DurableObject {
      private final Cell<Long> reads = cell("reads", 0L);

      public long get() {
        return reads.update(n -> n + 1);
      }
    }

    private Reloaded() {}
  }

  private void confirm(int home) {
    long id = host.confirmations.getFirst().getId();
    host.hear(Answer.newBuilder().setId(id).setHome(home).build());
    loop.runFor(10);
  }
}
