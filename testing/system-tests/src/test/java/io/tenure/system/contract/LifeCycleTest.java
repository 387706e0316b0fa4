package io.tenure.system.contract;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Call;
import io.tenure.testkit.Name;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LifeCycleTest extends OnSharedCluster {
  @Test
  void objectIsDeleted_itLooksNew_butARetryIsNotAppliedAndNumbersGoOn() {
    Name board = Name.fresh("board");
    Call first = board.post("put", "{\"id\": \"old\", \"shape\": 1}").withKey("first");
    Reply before = edge.insist(first);

    assertThat(edge.insist(Call.of("DELETE", board.adminPath()).withKey("delete")).isOk()).isTrue();

    assertThat(edge.insist(first).body()).isEqualTo(before.body());
    Reply after = edge.insist(board.post("put", "{\"id\": \"new\", \"shape\": 2}").withKey("next"));
    assertThat(after.epoch()).isGreaterThanOrEqualTo(before.epoch());
    assertThat(edge.insist(board.get("snapshot")).body())
        .isEqualTo("{\"seq\":3,\"shapes\":{\"new\":2}}");
    try (Socket late = edge.openAfter(board, 0)) {
      assertThat(late.nextInFeed()).hasToString("{\"t\":\"hello\",\"seq\":0}");
      assertThat(late.nextInFeed()).hasToString("{\"t\":\"reset\",\"seq\":2}");
      assertThat(late.nextInFeed().at("/data/id").asString()).isEqualTo("new");
    }
  }

  @Test
  void callerNamesTheDeletionAsAMethod_thereIsNoSuchMethod() {
    assertThat(edge.send(Name.fresh("counter").post("delete()", "")).status()).isEqualTo(404);
  }

  @Test
  void objectsOfAllRegions_areListedByPrefixInPages() {
    String prefix = UUID.randomUUID() + "-";
    for (String region : List.of("c", "a", "b")) {
      edge.insist(
          new Name("counter", prefix + region)
              .post("add", "{\"by\": 1}")
              .withHome(region)
              .withKey("k"));
    }
    String path = "/v1/admin/objects/counter?limit=2&prefix=" + prefix;

    JsonNode first = edge.insist(Call.of("GET", path)).value();
    JsonNode last =
        edge.insist(Call.of("GET", path + "&after=" + first.path("next").asString())).value();

    assertThat(first.path("names"))
        .map(JsonNode::asString)
        .containsExactly(prefix + "a", prefix + "b");
    assertThat(last).hasToString("{\"names\":[\"%sc\"],\"next\":null}".formatted(prefix));
    assertThat(edge.get("/v1/admin/objects/counter?limit=1001").status()).isEqualTo(400);
  }
}
