package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Connection;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.Presence;
import io.tenure.api.Rejected;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SocketsTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static final class Room extends DurableObject {
    @Override
    protected void onConnect(Connection connection) {
      if (!connection.parameters().containsKey("name")) {
        throw new Rejected("no_name", "say who you are", Map.of("wanted", "name"));
      }
      sendTo(connection.socket(), "hello " + connection.parameters().get("name"));
    }

    @Override
    protected void onPresence(Presence change) {
      change.left().forEach(this::emit);
    }

    public void leave() {
      closeSocket(callingSocket().orElseThrow(), "left", "as you asked");
    }
  }

  @Test
  void objectRefusesASocket_theTestGetsItsCodeAndData() {
    assertThatThrownBy(tenure.object(Room.class, "x")::connect)
        .isInstanceOfSatisfying(
            Rejected.class,
            why -> {
              assertThat(why.code()).contains("no_name");
              assertThat(why.data()).contains(Json.of(Map.of("wanted", "name")));
            });
  }

  @Test
  void objectGreetsEachSocketOnce_andClosesTheOneThatCalls() {
    var room = tenure.object(Room.class, "x");
    String ada = room.connect(Map.of("name", "ada"));
    String bob = room.connect(Map.of("name", "bob"));

    room.callOn(ada, () -> room.call(Room::leave));

    assertThat(room.messages(ada, String.class)).containsExactly("hello ada");
    assertThat(room.isOpen(ada)).isFalse();
    assertThat(room.isOpen(bob)).isTrue();
    assertThat(room.events(String.class)).containsExactly(ada);
  }
}
