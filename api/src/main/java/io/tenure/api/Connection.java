package io.tenure.api;

import java.util.List;
import java.util.Map;

/**
 * A socket that asks to join an object. See {@link DurableObject#onConnect}.
 *
 * @param socket its id, which lasts as long as it does
 * @param parameters those in the query of its URL, except the ones that Tenure itself reads
 * @param isRaw it carries the object's own protocol. See {@link DurableObject#onText}
 * @param isReadOnly its token may only read this object
 * @param address the IP address from which the edge got it. Behind a proxy, that is the proxy's
 * @param path what follows the object's name in its URL, as it was sent. It starts with a slash
 * @param headers by their names in lower case, without cookies and without Tenure's own token
 * @param subprotocols those that the client offers, in its order
 */
public record Connection(
    String socket,
    Map<String, String> parameters,
    boolean isRaw,
    boolean isReadOnly,
    String address,
    String path,
    Map<String, String> headers,
    List<String> subprotocols) {
  public Connection {
    parameters = Map.copyOf(parameters);
    headers = Map.copyOf(headers);
    subprotocols = List.copyOf(subprotocols);
  }

  /** A socket of Tenure's own protocol, from this machine and without headers. */
  public Connection(String socket, Map<String, String> parameters) {
    this(socket, parameters, false, false, "127.0.0.1", "/", Map.of(), List.of());
  }
}
