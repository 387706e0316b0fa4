package io.tenure.edge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestsTest {
  private static final long MILLI = 1_000_000;

  private final Rests rests = new Rests(new SplittableRandom(1), 0);

  @Test
  void aClientThatIsRefusedEveryFewSeconds_neverRests() {
    var client = new Client();
    for (long nowNanos = 0; nowNanos < 60_000 * MILLI; nowNanos += 2000 * MILLI) {
      rests.begin(pushy(nowNanos), nowNanos);
      client.refused(nowNanos);
      assertThat(rests.begin(client, nowNanos)).isZero();
    }
  }

  @Test
  void aFewPushyClients_hardlyWait() {
    assertThat(restsOf(10)).allMatch(nanos -> nanos > 0 && nanos <= 10 * MILLI);
  }

  @Test
  void thousandsOfPushyClients_areSpreadOutWithinHalfASecond() {
    List<Long> last = restsOf(5000).subList(1000, 5000);

    assertThat(last).allMatch(nanos -> nanos >= 350 * MILLI && nanos <= 500 * MILLI);
    assertThat(last.stream().map(nanos -> nanos / MILLI).distinct()).hasSizeGreaterThan(100);
  }

  @Test
  void aClientThatIsResting_takesNoSecondTurn() {
    Client client = pushy(0);
    long restNanos = rests.begin(client, 0);

    assertThat(rests.begin(client, restNanos - 1)).isZero();
    assertThat(rests.begin(client, restNanos)).isPositive();
  }

  private List<Long> restsOf(int clients) {
    return Stream.generate(() -> rests.begin(pushy(0), 0)).limit(clients).toList();
  }

  private static Client pushy(long nowNanos) {
    var client = new Client();
    while (!client.isPushy(nowNanos)) {
      client.refused(nowNanos);
    }
    return client;
  }
}
