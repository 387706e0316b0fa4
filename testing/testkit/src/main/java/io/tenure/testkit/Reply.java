package io.tenure.testkit;

import java.net.http.HttpHeaders;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** An HTTP response, successful or not. */
public record Reply(int status, HttpHeaders headers, String body) {
  public boolean isOk() {
    return status == 200;
  }

  /** The body, whether it is a result or a problem. */
  public JsonNode json() {
    return Json.parse(body);
  }

  /** The result of a call that must have succeeded. */
  public JsonNode value() {
    if (!isOk()) {
      throw new AssertionError("expected a result, but got " + this);
    }
    return json();
  }

  public boolean isRetryable() {
    return !isOk() && json().path("retryable").asBoolean(false);
  }

  public Optional<String> header(String name) {
    return headers.firstValue(name);
  }

  public String owner() {
    return requiredHeader("Tenure-Owner");
  }

  public long epoch() {
    return Long.parseLong(requiredHeader("Tenure-Epoch"));
  }

  private String requiredHeader(String name) {
    return header(name).orElseThrow(() -> new AssertionError("no " + name + " in " + this));
  }

  @Override
  public String toString() {
    return status + " " + body.substring(0, Math.min(body.length(), 500));
  }
}
