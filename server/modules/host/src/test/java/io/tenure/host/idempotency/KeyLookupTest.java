package io.tenure.host.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Answer;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyLookupTest {
  @Test
  void twoShardsLeaveTheKeyFree_theRecordThatTellsOfACallCountsInEitherOrder() {
    FoundKey unfinished =
        found(
            KeyRecord.newBuilder()
                .setStatus(Status.CALLEE_TIMED_OUT)
                .setIsUnfinished(true)
                .setMayHaveChangedOthers(true));
    FoundKey refused = found(KeyRecord.newBuilder().setStatus(Status.OVERLOADED));

    assertThat(bestOf(refused, unfinished)).isEqualTo(unfinished);
    assertThat(bestOf(unfinished, refused)).isEqualTo(unfinished);
  }

  @Test
  void purgeHasTakenARecord_aHalfDoneTurnGoesOnOnlyIfThatWasNoResult() {
    FoundKey halfDone =
        found(
            KeyRecord.newBuilder()
                .setStatus(Status.CALLEE_TIMED_OUT)
                .setMayHaveChangedOthers(true));
    FoundKey ofResult = FoundKey.newBuilder().setExpired(true).setIsWithdrawn(true).build();
    FoundKey ofHalfDone = ofResult.toBuilder().setWasHalfDone(true).build();
    FoundKey refused = found(KeyRecord.newBuilder().setStatus(Status.OVERLOADED));

    assertThat(bestOf(ofHalfDone, halfDone)).isEqualTo(halfDone);
    assertThat(bestOf(halfDone, ofHalfDone)).isEqualTo(halfDone);
    assertThat(bestOf(halfDone, ofResult)).isEqualTo(ofResult);
    assertThat(bestOf(ofHalfDone, refused)).isEqualTo(ofHalfDone);
    assertThat(bestOf(FoundKey.getDefaultInstance(), ofHalfDone)).isEqualTo(ofHalfDone);
  }

  private static FoundKey found(KeyRecord.Builder record) {
    return FoundKey.newBuilder().setRecord(record).build();
  }

  private static FoundKey bestOf(FoundKey first, FoundKey second) {
    List<FoundKey> best = new ArrayList<>();
    var lookup = new KeyLookup(2, best::add);
    lookup.accept(Answer.newBuilder().setKey(first).build());
    lookup.accept(Answer.newBuilder().setKey(second).build());
    return best.getFirst();
  }
}
