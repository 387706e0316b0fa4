package io.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Reply;
import tools.jackson.databind.JsonNode;

/** Checks the shape of errors. */
public final class Problems {
  private Problems() {}

  /** An error that is not worth retrying, and that promises that nothing was applied. */
  public static void assertRefused(Reply reply, int status, String code) {
    assertThat(reply.status()).as("status of %s", reply).isEqualTo(status);
    assertThat(reply.header("Content-Type").orElseThrow()).startsWith("application/problem+json");
    assertProblem(reply.json(), status, code);
  }

  /** The same, as the answer to a call on a socket. */
  public static void assertRefused(JsonNode frame, int status, String code) {
    assertThat(frame.path("t").asString()).as("type of %s", frame).isEqualTo("error");
    assertProblem(frame.required("error"), status, code);
  }

  private static void assertProblem(JsonNode problem, int status, String code) {
    assertThat(problem.required("code").stringValue()).as("code of %s", problem).isEqualTo(code);
    assertThat(problem.required("status").intValue()).isEqualTo(status);
    assertThat(problem.required("title").stringValue()).isNotBlank();
    assertThat(problem.required("detail").stringValue()).isNotBlank();
    assertThat(problem.required("retryable").booleanValue()).as("retryable").isFalse();
    assertThat(problem.required("applied").stringValue()).as("applied").isEqualTo("no");
  }
}
