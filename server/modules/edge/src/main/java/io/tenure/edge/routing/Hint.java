package io.tenure.edge.routing;

/**
 * Where an object was last seen. The shard has the object, or forwards to the one that it has moved
 * to. The rest is a guess that the host checks.
 *
 * @param host empty if only the shard is known
 */
public record Hint(int shard, String host, long tenancy, long epoch) {
  static Hint homeOnly(int shard) {
    return new Hint(shard, "", 0, 0);
  }

  public boolean namesHost() {
    return !host.isEmpty();
  }
}
