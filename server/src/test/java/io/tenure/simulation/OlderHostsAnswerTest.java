package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A hook has made a call as d105f5d5 did, so that its callee has kept no copy of the answer. */
class OlderHostsAnswerTest {
  private final BillingBench billing = new BillingBench(Duration.ofSeconds(20));

  @Test
  void hookGoesOnFailingBeyondTheKeyWindow_itStillGetsThatAnswer() {
    billing.setMood("payer", "rejects");
    billing.beginOnOlderHosts(
        "undelivered",
        "plain",
        (call, origin) -> origin.clear().setObject(call.getOrigin().getObject()));
    billing.world.runFor(60_000);

    billing.setMood("payer", "");
    billing.world.runFor(120_000);

    assertThat(billing.notesOf("account")).containsExactly("plain");
    assertThat(billing.notesOf("payer")).containsExactly("plain");
  }
}
