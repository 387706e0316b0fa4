package io.tenure.system.apps;

import io.tenure.api.Connection;
import io.tenure.api.DurableObject;
import io.tenure.api.Rejected;
import java.util.Map;

/** Admits those who give a name, and tells each its socket's id. */
public final class Salon extends DurableObject {
  @Override
  protected void onConnect(Connection connection) {
    if (!connection.parameters().containsKey("name")) {
      throw new Rejected("no_name", "say who you are");
    }
    sendTo(
        connection.socket(), Map.of("id", connection.socket(), "given", connection.parameters()));
  }

  public void whisper(String to) {
    sendTo(to, callingSocket().orElseThrow());
  }

  public String kick(String socket) {
    closeSocket(socket, "kicked", "goodbye");
    return "done";
  }
}
