package io.tenure.simulation;

import io.tenure.api.Connection;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.util.List;
import java.util.Map;

/** Admits sockets that know the password, and records every message that it sends. */
public final class Club extends DurableObject {
  private final DurableMap<Integer> admissions = map("admissions", Integer.class);
  private final DurableMap<String> senders = map("senders", String.class);

  @Override
  protected void onConnect(Connection connection) {
    sendTo(connection.socket(), "welcome");
    if (!"secret".equals(connection.parameters().get("password"))) {
      throw new Rejected("wrong_password", "members only");
    }
    Integer before = admissions.get(connection.socket());
    admissions.put(connection.socket(), before == null ? 1 : before + 1);
    emit(connection.socket());
  }

  public void whisper(List<String> to, String text, boolean rejects) {
    sendTo(to, text);
    senders.put(text, callingSocket().orElse("nobody"));
    if (rejects) {
      throw new Rejected("rolled back");
    }
  }

  public void announce(int times) {
    for (int i = 0; i < times; i++) {
      emit("x".repeat(20_000));
    }
  }

  public void dissolve() {
    deleteObject();
  }

  public void kickStrangers(int count) {
    for (int i = 0; i < count; i++) {
      kick("0".repeat(16));
    }
  }

  public void kick(String socket) {
    closeSocket(socket, "kicked", "you were asked to leave");
  }

  @ReadOnly
  public String whoAmI() {
    return callingSocket().orElse("nobody");
  }

  @ReadOnly
  public Map<String, Map<String, ?>> records() {
    return Map.of("admissions", admissions.all(), "senders", senders.all());
  }
}
