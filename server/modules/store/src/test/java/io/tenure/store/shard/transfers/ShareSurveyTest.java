package io.tenure.store.shard.transfers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.group.Machine;
import io.tenure.kv.MemoryTable;
import io.tenure.kv.Row;
import io.tenure.loop.ManualLoop;
import io.tenure.store.shard.ledger.ShardShares;
import io.tenure.store.shard.rows.LeaseKey;
import io.tenure.store.shard.rows.Rows;
import org.junit.jupiter.api.Test;

class ShareSurveyTest {
  private static final int OBJECTS = 100_000;

  private final ManualLoop loop = new ManualLoop();
  private final MemoryTable table = new MemoryTable();
  private final ShareSurvey survey =
      new ShareSurvey(
          new Machine.Parts(1, "store", table, _ -> {}, loop, (_, _) -> {}),
          new ShardShares(table));

  @Test
  void theTableGrowsWhileItIsRead_theSurveyHasItsSizeAtTheStart() {
    addLeases("before");
    long bytes = finish(1, () -> {});

    assertThat(finish(2, () -> addLeases("during"))).isEqualTo(bytes).isPositive();
    assertThat(finish(3, () -> {})).isEqualTo(2 * bytes);
  }

  @Test
  void aSurveyIsNotUrgent_itReadsSixteenTimesSlower_untilItBecomesSo() {
    addLeases("before");
    survey.measure(1, /* urgently= */ false);
    assertThat(ticksUntilItEnds(1)).isBetween(49, 52);

    survey.measure(2, /* urgently= */ false);
    tick();
    tick();
    survey.measure(2, /* urgently= */ true);
    assertThat(ticksUntilItEnds(2)).isLessThan(8);
  }

  private int ticksUntilItEnds(long number) {
    int ticks = 0;
    for (;
        ticks < 100 && survey.report().map(it -> it.getSizes().getSurvey()).orElse(0L) != number;
        ticks++) {
      tick();
    }
    return ticks;
  }

  private long finish(long number, Runnable afterFirstSlice) {
    survey.measure(number, /* urgently= */ true);
    loop.runFor(0);
    tick();
    afterFirstSlice.run();
    for (int i = 0; i < 100; i++) {
      tick();
    }
    assertThat(survey.report().orElseThrow().getSizes().getSurvey()).isEqualTo(number);
    return survey.report().orElseThrow().getSizes().getTotalBytes();
  }

  private void tick() {
    survey.tick(/* holdsSnapshot= */ false);
    loop.runFor(100);
  }

  private void addLeases(String prefix) {
    for (int i = 0; i < OBJECTS; i++) {
      Row row = Rows.lease(table.newRow(), LeaseKey.of("counter/" + prefix + i));
      table.put(row.beginValue().addLong(1));
    }
    table.commit(table.appliedIndex() + 1);
  }
}
