package io.tenure.api;

import java.util.Map;

/**
 * A socket that asks to join an object. See {@link DurableObject#onConnect}.
 *
 * @param socket its id, which lasts as long as it does
 * @param parameters those in the query of its URL, except the ones that Tenure itself reads
 */
public record Connection(String socket, Map<String, String> parameters) {
  public Connection {
    parameters = Map.copyOf(parameters);
  }
}
