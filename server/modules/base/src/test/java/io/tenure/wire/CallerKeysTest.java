package io.tenure.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CallerKeysTest {
  private static final String TIMED = "01936b2a-7c00-7abc-8def-0123456789ab";

  @Test
  void aKeyCarriesATime_theCallersKeyCarriesTheSame() {
    assertThat(Keys.timeOf(CallerKeys.scoped("ann", TIMED)))
        .isEqualTo(Keys.timeOf(TIMED))
        .isPositive();
    assertThat(Keys.timeOf(CallerKeys.scoped("ann", "order-7"))).isEqualTo(Keys.NO_TIME);
  }

  /** If these changed, a retry through an edge of another version would be applied again. */
  @Test
  void theKeysThatAreStored_neverChange() {
    assertThat(CallerKeys.scoped("ann", TIMED)).isEqualTo("01936b2a-7c00-77c4-90a0-588489b0ce19");
    assertThat(CallerKeys.scoped("ann", "order-7"))
        .isEqualTo("upJfCGWOMRpIrnfIWOGaITekwuyk8yPbDhxw3DBP3BM");
  }
}
