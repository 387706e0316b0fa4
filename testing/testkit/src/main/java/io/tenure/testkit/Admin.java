package io.tenure.testkit;

import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** What the admin paths of one edge say. Nodes appear by their ids. */
public record Admin(Client edge) {
  public record Placement(Optional<String> owner, long epoch, String home, String shard) {}

  public record Shard(String id, String home, Optional<String> leader, List<String> replicas) {}

  public Placement placementOf(Name object) {
    JsonNode placement = read(object.adminPath());
    return new Placement(
        placement.required("owner").stringValueOpt(),
        placement.required("epoch").asLong(),
        placement.required("home").asString(),
        placement.required("shard").asString());
  }

  public List<Shard> shards() {
    return read("/v1/admin/shards").valueStream().map(Admin::shard).toList();
  }

  public Shard shardOf(Name object) {
    String id = placementOf(object).shard();
    return shards().stream().filter(shard -> shard.id().equals(id)).findFirst().orElseThrow();
  }

  private static Shard shard(JsonNode shard) {
    return new Shard(
        shard.required("id").asString(),
        shard.required("home").asString(),
        shard.required("leader").stringValueOpt(),
        shard.required("replicas").valueStream().map(JsonNode::asString).toList());
  }

  private JsonNode read(String path) {
    return edge.insist(Call.of("GET", path)).value();
  }
}
