package io.tenure.system.typescript;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tenure.api.Connection;
import io.tenure.api.DurableMap;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.YjsRoom;

/** The rules of typescript/test/notebook's Note, in Java. */
public final class Page extends YjsRoom {
  private final DurableMap<String> sockets = map("sockets", String.class);

  @Override
  protected void onConnect(Connection connection) {
    String user = connection.parameters().get("user");
    if (user == null) {
      throw new Rejected("say who you are");
    }
    sockets.put(user, connection.socket());
  }

  @Override
  protected void onEdit() {
    if (new String(latestEdit(), ISO_8859_1).contains("rude")) {
      throw new Rejected("mind your language");
    }
  }

  @ReadOnly
  public byte[] copy() {
    return document();
  }

  public void remove(String user) {
    closeSocket(sockets.get(user), "removed", "you have been removed");
  }

  public void erase() {
    deleteObject();
  }
}
