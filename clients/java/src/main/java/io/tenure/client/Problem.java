package io.tenure.client;

import io.tenure.api.Json;
import io.tenure.api.spi.SurrogateEscapes;
import java.io.Serializable;
import java.util.Optional;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Why one attempt failed.
 *
 * @param code the edge's code, such as {@code rejected}, or one of the client's: {@code
 *     unreachable} and {@code aborted}
 * @param detail a sentence for people
 * @param status the HTTP status, or 0 if there was no answer
 * @param retryable whether the same call might succeed later
 * @param mayHaveApplied whether this attempt may have had an effect
 * @param body the edge's whole answer as JSON text, or null if no edge answered
 */
public record Problem(
    String code, String detail, int status, boolean retryable, boolean mayHaveApplied, String body)
    implements Serializable {
  static final Problem ABORTED =
      new Problem("aborted", "the caller stopped waiting", 0, true, false, null);

  /**
   * The first three are stored under the call's key, and the limit on size is the same everywhere.
   * Any other refusal depends on the code, the options or the map of the node that gave it, so
   * another node, or the same one at another time, may accept another copy of the request.
   */
  private static final Set<String> REFUSALS_OF_EVERY_COPY =
      Set.of("rejected", "object_failed", "key_reused", "too_large");

  /**
   * What an object said of its refusal, for the caller's program.
   *
   * @param data null if there is none
   */
  public record Rejection(String code, Json data) {}

  /** Empty unless the object refused the call, and gave a code. */
  public Optional<Rejection> rejection() {
    record Body(Rejection rejection) {}
    return Optional.ofNullable(body)
        .map(json -> Encoding.<Body>decode(json, Body.class).rejection());
  }

  /**
   * A proxy may have sent the request twice without a trace, and the edge's "no" covers only the
   * copy that it got. A "no" without a status is for a request that was never sent.
   */
  Problem forEveryCopy() {
    return status == 0 || REFUSALS_OF_EVERY_COPY.contains(code)
        ? this
        : new Problem(code, detail, status, retryable, true, body);
  }

  Problem withAdvice(String advice) {
    return new Problem(code, detail + "; " + advice, status, retryable, mayHaveApplied, body);
  }

  static Problem withoutToken(Exception cause) {
    return new Problem("unauthenticated", "cannot get a token: " + cause, 0, true, false, null);
  }

  static Problem unreachable(String detail, boolean mayHaveApplied) {
    return new Problem("unreachable", detail, 0, true, mayHaveApplied, null);
  }

  static Problem in(int status, String body) {
    try {
      JsonNode json = Encoding.JSON.readTree(SurrogateEscapes.resolve(body));
      if (json.path("code").isString() && json.path("applied").isString()) {
        return new Problem(
            json.get("code").stringValue(),
            json.path("detail").asString(""),
            status,
            json.path("retryable").asBoolean(false),
            !json.get("applied").stringValue().equals("no"),
            body);
      }
    } catch (JacksonException _) {
      // It is not JSON, so it is not from an edge.
    }
    // A proxy answered, and nobody knows what it had passed on before it did.
    String detail = "status " + status + " from something that is not an edge";
    boolean retryable = status >= 500 || status == 200 || status == 408 || status == 429;
    return new Problem("unreachable", detail, status, retryable, true, null);
  }
}
