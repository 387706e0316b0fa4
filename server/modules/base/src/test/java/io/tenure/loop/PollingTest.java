package io.tenure.loop;

import static io.tenure.loop.Cadence.SHORT_PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollingTest {
  private final Deadlines deadlines = new Deadlines();
  private final long beatNanos =
      Beat.atMost(SHORT_PERIOD_NANOS).firstAfter(System.nanoTime() + 1000 * SHORT_PERIOD_NANOS);
  private final long farNanos = Deadlines.far(beatNanos);
  private final OneReadySocket socket = new OneReadySocket();

  @Test
  void clientsAreOnABeat_peersArePolledWithThem_untilThatEnds() {
    deadlines.expectBeat(beatNanos);
    Polling polling = polledOnce(Senders.PEERS);

    assertThat(socket.armings).isZero();
    assertThat(polling.deadlineNanos(farNanos)).isEqualTo(beatNanos);
    assertThat(polling.pollIfDue(beatNanos - 1, deadlines)).isFalse();
    assertThat(polling.pollIfDue(beatNanos, deadlines)).isTrue();
    assertThat(socket.armings).isZero();

    assertThat(polling.pollIfDue(beatNanos + SHORT_PERIOD_NANOS, deadlines)).isTrue();
    assertThat(socket.armings).isOne();
    assertThat(polling.deadlineNanos(farNanos)).isEqualTo(farNanos);
  }

  @Test
  void clientsAreOnABeat_gatherersAreStillHeardAtOnce() {
    deadlines.expectBeat(beatNanos);
    Polling polling = polledOnce(Senders.GATHERERS);

    assertThat(socket.armings).isOne();
    assertThat(polling.deadlineNanos(farNanos)).isEqualTo(farNanos);
  }

  @Test
  void workIsDueBeforeTheBeat_itWaitsForThatOnlyWithinAThirdOfAMillisecond() {
    deadlines.expectBeat(beatNanos);

    deadlines.add(beatNanos - 100_000);
    assertThat(deadlines.nextNanos()).isEqualTo(beatNanos);
    assertThat(deadlines.isBeatJustAfter(beatNanos - 100_000)).isTrue();

    deadlines.add(beatNanos - 333_333);
    assertThat(deadlines.nextNanos()).isEqualTo(beatNanos - 333_333);
    assertThat(deadlines.isBeatJustAfter(beatNanos - 333_333)).isFalse();
    assertThat(deadlines.isBeatJustAfter(beatNanos)).isFalse();
  }

  private Polling polledOnce(Senders senders) {
    long nowNanos = beatNanos - SHORT_PERIOD_NANOS / 2;
    var polling = new Polling(socket, nowNanos);
    polling.allowPauses(() -> 0, 1, () -> senders, nowNanos);
    polling.isAnnounced = true;
    assertThat(polling.pollIfDue(nowNanos, deadlines)).isTrue();
    return polling;
  }

  private static final class OneReadySocket implements Poller {
    int armings;

    @Override
    public int pollNow() {
      return 1;
    }

    @Override
    public long servedNanos() {
      return 0;
    }

    @Override
    public Watch newWatch() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean canShareWatch() {
      return true;
    }

    @Override
    public void join(Watch watch, Runnable onReady) {}

    @Override
    public void rearm() {
      armings++;
    }

    @Override
    public void leaveWatch() {}

    @Override
    public long deadlineNanos(long latestNanos) {
      return latestNanos;
    }

    @Override
    public void queueDueTimers() {}
  }
}
