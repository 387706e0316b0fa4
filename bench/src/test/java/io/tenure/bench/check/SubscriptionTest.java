package io.tenure.bench.check;

import static io.tenure.bench.check.AnswersTest.assertWrong;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The room has had two writes from set-up, and writes 3, 4 and 5 are on their way. */
class SubscriptionTest {
  private final Ledger ledger = new Ledger(0, 2);
  private final Subscription subscription = new Subscription(ledger, true);

  @BeforeEach
  void sendThreeWrites() {
    send(3);
  }

  @Test
  void acknowledgedWrites_areOwedUntilTheyArrive() {
    ledger.acknowledged(3, 4, 2);
    assertThat(subscription.owed()).isEqualTo(2);

    subscription.event(3, 4);
    subscription.event(4, 3);
    assertThat(subscription.owed()).isZero();
  }

  @Test
  void gapOrRepeat_isWrong() {
    assertWrong(() -> subscription.event(4, 4), "event 4 came after event 2");
    assertWrong(() -> subscription.event(4, 4), "event 4 came after event 4");
  }

  @Test
  void twoSocketsThatHearDifferentEvents_areWrong() {
    Subscription other = new Subscription(ledger, true);
    subscription.event(3, 3);
    assertWrong(() -> other.event(3, 4), "belongs to both");
  }

  @Test
  void helloAtAnotherSeq_isWrong() {
    assertWrong(() -> subscription.hello(0), "a hello at seq 0");
  }

  @Test
  void reset_isWrongUnlessTheSocketIsAThousandBehind() {
    assertWrong(() -> subscription.reset(3), "must be kept");

    send(1000);
    subscription.reset(4);
    assertThat(subscription.lastSeq()).isEqualTo(4);
  }

  @Test
  void callsAppliedOutOfOrder_areWrongThoughTheirAnswersMayBe() {
    subscription.applied(2, 4);
    subscription.applied(1, 3);
    subscription.applied(3, 6);
    assertWrong(() -> subscription.applied(4, 5), "calls 3 and 4");
  }

  private void send(int writes) {
    IntStream.range(0, writes).forEach(_ -> ledger.send(0, 0));
  }
}
