package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.payload.WebAnswer;
import org.junit.jupiter.api.Test;

/** The status 407 is meant for proxies, and {@code fetch} takes it for a network error. */
class ProxyStatusTest {
  private static final String BY_FETCH = "Sec-Fetch-Mode: cors";

  private final TillNode till = new TillNode();

  @Test
  void handlerAnswers407ToFetch_theStatusTravelsInAHeaderThatAPageMayRead() {
    assertThat(responseWith(407, BY_FETCH))
        .startsWith("HTTP/1.1 403")
        .contains("Tenure-Status: 407\r\n")
        .containsPattern("access-control-expose-headers: .*tenure-status");
  }

  @Test
  void anotherClientOrAnotherStatus_theStatusIsTheHandlers() {
    assertThat(responseWith(407)).startsWith("HTTP/1.1 407").doesNotContain("Tenure-Status");
    assertThat(responseWith(401, BY_FETCH))
        .startsWith("HTTP/1.1 401")
        .doesNotContain("Tenure-Status");
  }

  private String responseWith(int status, String... headers) {
    var answer = WebAnswer.newBuilder().setStatus(status).build().toByteString();
    till.node.forger =
        reply -> reply.getValue().isEmpty() ? reply : reply.toBuilder().setValue(answer).build();
    return till.post(TillNode.HTTP + "/tip", "", headers);
  }
}
