package io.tenure.store.shard.leading;

import static io.tenure.store.shard.leading.BeatModel.LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.store.shard.leading.BeatModel.Figures;
import org.junit.jupiter.api.Test;

/** A write waits for its host's beat, and then for little more than the spread of that beat. */
class CommitWaitTest {
  private static final long JITTER_NANOS = 150_000;
  private static final long WAY_NANOS = 1_000_000;

  /** A beat of 2.1 ms has 477 in a second. */
  private static final int BEATS = 477;

  private final BeatModel model = new BeatModel(/* syncNanos= */ 1_500_000).withStandbys(8, 3);

  @Test
  void standbysRenew_aBusyHostsWritesDoNotWaitForThem_andTheyMakeNoEntries() {
    Figures figures = model.withHost(LEADER, 3, 16_000, 0, JITTER_NANOS).run();

    assertThat(figures.forEntryMillis()).isLessThan(0.2);
    assertThat(figures.forSyncMillis()).isLessThan(0.05);
    assertThat(figures.entriesPerSecond()).isLessThan(1.02 * BEATS);
  }

  @Test
  void writesAreRare_theyWaitForNothing_thoughCoresAreBusy() {
    Figures figures = model.withHost(LEADER, 3, 30, 0, JITTER_NANOS).run();

    assertThat(figures.inBatchMillis() + figures.forEntryMillis()).isLessThan(0.1);
  }

  @Test
  void anotherMachineHasSomeOfTheObjects_itsBatchesGoWithThoseOfTheLeadersOwnHost() {
    model.withHost(LEADER, 3, 12_800, 0, JITTER_NANOS);
    Figures figures = model.withHost("other", 3, 3200, 2 * WAY_NANOS, 4 * JITTER_NANOS).run();

    assertThat(figures.forEntryMillis()).isLessThan(0.5);
    assertThat(figures.forSyncMillis()).isLessThan(0.1);
    assertThat(figures.entriesPerSecond()).isLessThan(1.1 * BEATS);
  }

  @Test
  void standbysRenew_theyDoNotSlowTheBeatOfSeveralBusyHosts() {
    Figures figures = withHosts(3, 3, 16_000).run();

    assertThat(figures.inBatchMillis()).isLessThan(1.1);
    assertThat(figures.forEntryMillis()).isLessThan(0.6);
  }

  @Test
  void aSmallStoreHasSeveralHosts_theyShareItsEntries() {
    Figures figures = withHosts(3, 1, 1600).run();

    assertThat(figures.entriesPerSecond()).isLessThan(1.25 * BEATS / 2);
    assertThat(figures.forEntryMillis()).isLessThan(0.5);
  }

  @Test
  void manyHostsWriteNowAndThen_aBeatHasTwoEntriesAtMost() {
    assertThat(withHosts(20, 1, 4000).run().entriesPerSecond()).isLessThanOrEqualTo(BEATS + 1);
  }

  private BeatModel withHosts(int hosts, int loops, int writesPerSecond) {
    for (int i = 0; i < hosts; i++) {
      model.withHost("host-" + i, loops, writesPerSecond / hosts, WAY_NANOS, 2 * JITTER_NANOS);
    }
    return model;
  }
}
