package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the keys of one call can do to the calls of other objects. */
class KeyLookupRoomTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Status> replies = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofHours(1)),
          1 << 30,
          reply -> replies.add(reply.getStatus()));

  @Test
  void markerKeyIsTooLongForTheShard_theCallIsRefusedBeforeItCanSpoilABatch() {
    loop.runFor(1000);
    Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);
    call.setKey("key").setMarkerKey("m".repeat(100_000));

    host.take(call.setObject("board/x").setMethod("snapshot").build());
    loop.runFor(1000);

    assertThat(replies).containsExactly(Status.BAD_REQUEST);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "rival"})
  void lookupsFindRecordsThatLeaveTheKeyFree_theTurnsHaveRoomForTheirLoads(String rivalKey) {
    loop.runFor(1000);
    host.lease.setSequence(1).setHasOpaqueKeys(true).setLargestResultBytes(16 << 20);
    host.foundKey =
        FoundKey.newBuilder()
            .setRecord(KeyRecord.newBuilder().setStatus(Status.BAD_REQUEST))
            .build();

    for (int i = 0; i < 3; i++) {
      Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);
      call.setKey("key").setRivalKey(rivalKey);
      host.take(call.setObject("board/" + i).setMethod("snapshot").build());
    }
    loop.runFor(1000);

    assertThat(replies).containsExactly(Status.OK, Status.OK, Status.OK);
  }
}
