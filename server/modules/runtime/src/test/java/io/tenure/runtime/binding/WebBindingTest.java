package io.tenure.runtime.binding;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.WebResponse;
import io.tenure.runtime.scheduling.Charges;
import org.junit.jupiter.api.Test;

class WebBindingTest {
  @Test
  void aHandlerAnswersWithALongText_itIsChargedForOneCopy() {
    String text = "x".repeat(8 << 20);
    var _ = WebBinding.resultOf(WebResponse.text(200, "This loads the classes."));

    long bytes = Charges.bytesFor(() -> WebBinding.resultOf(WebResponse.text(200, text)));

    assertThat(bytes >> 20).isEqualTo(8);
  }
}
