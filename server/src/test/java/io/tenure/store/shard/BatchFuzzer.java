package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.kv.MemoryTable;
import io.tenure.store.shard.ledger.BatchCheck;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.state.Contents;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult.Verdict;
import io.tenure.wire.Claim;
import io.tenure.wire.Commit;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Operation;
import io.tenure.wire.Operations;
import io.tenure.wire.Operations.Step;
import java.util.List;

/** Any bytes as a host's operations. What a leader would log, a replica must be able to apply. */
public final class BatchFuzzer {
  private BatchFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    Batch.Builder batch = Batch.newBuilder().setTenancy(1).setNumber(2);
    List<Step> steps =
        BatchCheck.stepsIfSound(batch.setOperations(ByteString.copyFrom(input)).build());
    if (steps == null) {
      return;
    }
    var claims = new Operations.Builder(0);
    for (String object : steps.stream().map(Step::object).distinct().toList()) {
      claims.add(
          Operation.newBuilder().setObject(object).setClaim(Claim.getDefaultInstance()).build());
    }
    steps.stream()
        .filter(Step::isCommit)
        .map(Step::commit)
        .forEach(it -> assertThat(Commit.parse(it.toByteString())).isEqualTo(it));

    var ledger = new Ledger(new MemoryTable(), Contents.EVENTS_KEPT, () -> 1 << 20);
    ledger.tenancies.open("host", OpenTenancy.getDefaultInstance());
    Batch first = batch.clone().setNumber(1).setOperations(claims.build()).build();
    assertThat(ledger.apply(first, Operations.of(first))).isEqualTo(Verdict.APPLIED);
    ledger.commit(1);
    assertThat(ledger.apply(batch.build(), steps)).isIn(Verdict.APPLIED, Verdict.FENCED);
    ledger.commit(2);
  }
}
