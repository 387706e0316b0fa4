package io.tenure.torture.history;

import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * What a client asks of an object.
 *
 * @param key the idempotency key, or null
 * @param quorum whether a read is to be confirmed with storage
 */
public record Request(Name object, String method, JsonNode args, String key, boolean quorum) {
  private static final Set<String> READS =
      Set.of("get", "history", "snapshot", "rings", "books", "payments", "page");

  public static Request of(Name object, String method, JsonNode args) {
    return new Request(object, method, args, null, false);
  }

  public Request withKey(String newKey) {
    return new Request(object, method, args, newKey, quorum);
  }

  public Request byQuorum() {
    return new Request(object, method, args, key, true);
  }

  public boolean reads() {
    return READS.contains(method);
  }

  @Override
  public String toString() {
    return "%s %s%s%s%s"
        .formatted(
            object,
            method,
            args.isEmpty() ? "" : args,
            key == null ? "" : " key " + key,
            quorum ? " by quorum" : "");
  }
}
