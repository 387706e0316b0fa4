package io.tenure.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Client;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetryPacerTest {
  private static final long MILLI = 1_000_000;

  private final RetryPacer retryPacer = new RetryPacer(new SplittableRandom(1), 0);

  @Test
  void aFewClients_hardlyWait() {
    assertThat(restsOf(10)).allMatch(nanos -> nanos > 0 && nanos <= 10 * MILLI);
  }

  @Test
  void thousandsOfClients_areSpreadOutWithinHalfASecond() {
    List<Long> last = restsOf(5000).subList(1000, 5000);

    assertThat(last).allMatch(nanos -> nanos >= 350 * MILLI && nanos <= 500 * MILLI);
    assertThat(last.stream().map(nanos -> nanos / MILLI).distinct()).hasSizeGreaterThan(100);
  }

  @Test
  void aClientThatIsResting_takesNoSecondTurn() {
    Client client = new Client();
    long restNanos = retryPacer.begin(client, 0);

    assertThat(retryPacer.begin(client, restNanos - 1)).isZero();
    assertThat(retryPacer.begin(client, restNanos)).isPositive();
  }

  private List<Long> restsOf(int clients) {
    return Stream.generate(() -> retryPacer.begin(new Client(), 0)).limit(clients).toList();
  }
}
