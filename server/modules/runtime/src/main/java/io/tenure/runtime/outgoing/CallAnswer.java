package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;
import io.tenure.api.Failure;
import io.tenure.api.Json;
import io.tenure.runtime.Outcome;
import java.util.List;
import tools.jackson.core.JacksonException;

/** How another object's turn, or an effect, ended. */
public sealed interface CallAnswer {
  String TIMEOUT = "timeout";

  /** The callee's method writes, and the call was one that may not. */
  String NOT_READ_ONLY = "not_read_only";

  record Returned(ByteString json) implements CallAnswer {}

  record Rejected(Outcome.Rejected rejection) implements CallAnswer {}

  /** The code is one of those that the public API names. */
  record Failed(String code, String detail) implements CallAnswer {}

  /**
   * Ends the detail of a failure that is due to the callee's jar. It is stored with that detail.
   */
  String NEEDS_OTHER_JAR = ". Another jar may succeed";

  /** The objects are in the order in which they wait for each other. */
  static Failed cycle(List<String> objects) {
    return new Failed(
        "cycle",
        "these objects would wait for each other in a cycle: %s -> %s"
            .formatted(String.join(" -> ", objects), objects.getFirst()));
  }

  /** Null if it returned. It parses the user's JSON, so it is not for a host's loop. */
  default Failure failure() {
    return switch (this) {
      case Returned _ -> null;
      case Rejected(Outcome.Rejected(var detail, var code, var data)) ->
          new Failure(code.isEmpty() ? "rejected" : code, detail, dataOrNull(data));
      case Failed(var code, var detail) -> new Failure(code, detail, null);
    };
  }

  /** The text comes from another host, which may send anything. */
  private static Json dataOrNull(String text) {
    try {
      return AcceptedJson.value(text);
    } catch (JacksonException _) {
      return null;
    }
  }
}
