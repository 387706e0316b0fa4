package io.tenure.edge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClientTest {
  private static final long MILLI = 1_000_000;

  private final Client client = new Client();
  private long nowNanos = -5000 * MILLI;

  @Test
  void itIsIdleMostOfTheTime_itStaysLight() {
    calls(100, 400, 600);

    assertThat(client.isLight(nowNanos)).isTrue();
  }

  @Test
  void itCallsAgainAtOnce_itIsHeavyHoweverSeldomItIsAnswered() {
    calls(2, 3000, 1);

    assertThat(client.isLight(nowNanos)).isFalse();
  }

  @Test
  void itHasManyQuickCallsOutAtATime_itIsHeavy() {
    for (int i = 0; i < 64; i++) {
      client.wasBusySince(nowNanos - 50 * MILLI, nowNanos);
    }

    assertThat(client.isLight(nowNanos)).isFalse();
  }

  @Test
  void aHeavyClientPauses_itIsSoonLightAgain() {
    calls(100, 3000, 1);

    assertThat(client.isLight(nowNanos + 2100 * MILLI)).isTrue();
  }

  @Test
  void itIsRefusedAgainAndAgain_itStaysLightOnlyIfItHonoursRetryAfter() {
    refusals(1500);
    assertThat(client.isLight(nowNanos)).isTrue();

    refusals(500);
    assertThat(client.isLight(nowNanos)).isFalse();
  }

  @Test
  void aSlowAnswerHasMadeItHeavy_itIsLightAgainOnceItHasWaitedOutSomeRefusals() {
    calls(1, 4000, 0);

    for (int i = 0; i < 6; i++) {
      nowNanos += 400 * MILLI;
      client.wasRefused(nowNanos);
      nowNanos += 1000 * MILLI;
    }

    assertThat(client.isLight(nowNanos)).isTrue();
  }

  private void refusals(int idleMillis) {
    for (int i = 0; i < 10; i++) {
      client.wasRefused(nowNanos + 250 * MILLI);
      nowNanos += (250 + idleMillis) * MILLI;
    }
  }

  private void calls(int count, int busyMillis, int idleMillis) {
    for (int i = 0; i < count; i++) {
      long startedNanos = nowNanos + idleMillis * MILLI;
      nowNanos = startedNanos + busyMillis * MILLI;
      client.wasBusySince(startedNanos, nowNanos);
    }
  }
}
