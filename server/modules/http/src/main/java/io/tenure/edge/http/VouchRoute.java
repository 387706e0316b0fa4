package io.tenure.edge.http;

import static java.util.stream.Collectors.toSet;

import io.tenure.admin.VouchRefusal;
import io.tenure.edge.Code;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** {@code POST /v1/admin/vouch?give-up=NODE,NODE}. */
final class VouchRoute {
  private VouchRoute() {}

  static EncodedResponse serve(String query, NodeControls node) throws Refusal {
    String names = Inputs.parameters(query).getOrDefault("give-up", "");
    Set<String> givenUp = Stream.of(names.split(",", -1)).map(String::strip).collect(toSet());
    try {
      return Responses.json(Map.of("groups", node.vouch(givenUp)));
    } catch (VouchRefusal e) {
      throw new Refusal(Code.REJECTED, e.getMessage());
    }
  }
}
