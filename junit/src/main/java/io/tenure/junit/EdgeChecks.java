package io.tenure.junit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tenure.edge.http.Inputs;
import io.tenure.edge.http.Refusal;
import io.tenure.payload.WebCall;

/** Throws {@link IllegalArgumentException} for what an edge would never pass on to a host. */
final class EdgeChecks {
  private EdgeChecks() {}

  static void checkName(String name) {
    try {
      var _ = Inputs.name(name);
    } catch (Refusal refusal) {
      throw new IllegalArgumentException(refusal.getMessage(), refusal);
    }
  }

  static void checkSize(int bytes) {
    if (bytes > Inputs.MAX_BODY_BYTES) {
      throw new IllegalArgumentException(
          "a request's arguments or body may have at most %d MiB"
              .formatted(Inputs.MAX_BODY_BYTES >> 20));
    }
  }

  static void check(WebCall request) {
    checkSize(request.getBody().size());
    try {
      Inputs.checkHandlersPath(request.getPathBytes().toString(ISO_8859_1));
    } catch (Refusal refusal) {
      throw new IllegalArgumentException(refusal.getMessage(), refusal);
    }
  }
}
