package io.tenure.torture.load;

import io.tenure.testkit.Keys;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/**
 * Pairs of objects in different regions answer each other's messages without pause. So a crash
 * finds a message applied and still in its outbox, even while the clients are starved or refused.
 */
final class Rallies implements SelfChecking {
  private record Rally(String server, String receiver) {}

  private final Caller caller;
  private final String prefix;
  private final List<Rally> rallies = new ArrayList<>();

  Rallies(Caller caller, String prefix) {
    this.caller = caller;
    this.prefix = prefix;
  }

  @Override
  public void start(Crew crew, List<Edge> edges, SplittableRandom random) {
    for (int i = 0; i < edges.size(); i++) {
      var rally = new Rally(prefix + "-server-" + i, prefix + "-receiver-" + i);
      rallies.add(rally);
      // The first use decides the region.
      insist(edges.get((i + 1) % edges.size()), setOver(rally.receiver, false));
      var to = Json.object().put("to", rally.receiver);
      insist(edges.get(i), Request.of(nameOf(rally.server), "serve", to).withKey(Keys.timed()));
    }
  }

  private void insist(Edge edge, Request request) {
    List<String> failure = List.of("no rally could be begun through " + edge.id());
    if (!SelfChecking.awaitNone(
            () -> caller.peek(edge, request, CALL_TIMEOUT) == null ? failure : List.of())
        .isEmpty()) {
      throw new IllegalStateException(failure.getFirst());
    }
  }

  @Override
  public void audit(List<Edge> edges) {
    List<String> complaints =
        SelfChecking.awaitNone(
            () -> rallies.stream().flatMap(rally -> end(rally, edges).stream()).toList());
    String claim = "%d rallies lost no message, and doubled none ".formatted(rallies.size());
    caller.recorder().observe(Promise.MESSAGES, complaints.isEmpty(), claim + complaints);
  }

  private List<String> end(Rally rally, List<Edge> edges) {
    JsonNode server = caller.peekThroughAny(edges, setOver(rally.server, true), CALL_TIMEOUT);
    JsonNode receiver = caller.peekThroughAny(edges, setOver(rally.receiver, true), CALL_TIMEOUT);
    if (server == null || receiver == null) {
      return List.of(rally + " cannot be ended");
    }
    if (server.path("outOfPlace").asLong() + receiver.path("outOfPlace").asLong() != 0) {
      return List.of(rally + " got strokes twice or out of order");
    }
    return server.equals(receiver)
        ? List.of()
        : List.of("%s has lost its ball: %s, %s".formatted(rally, server, receiver));
  }

  private static Request setOver(String player, boolean over) {
    return Request.of(nameOf(player), "setOver", Json.object().put("over", over));
  }

  private static Name nameOf(String player) {
    return new Name("player", player);
  }
}
