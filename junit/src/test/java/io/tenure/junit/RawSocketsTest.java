package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Connection;
import io.tenure.api.DurableObject;
import io.tenure.api.Rejected;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RawSocketsTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static final class Chat extends DurableObject {
    public record Member(String name) {}

    @Override
    protected void onConnect(Connection connection) {
      String name = connection.parameters().get("name");
      if (name == null) {
        throw new Rejected("say who you are");
      }
      setAttachment(connection.socket(), new Member(name));
      acceptSubprotocol(connection.subprotocols().getLast());
    }

    @Override
    protected void onText(String socket, String text) {
      sendText(openSockets(), nameOf(socket) + ": " + text);
      if (text.equals("spam")) {
        throw new Rejected("no spam");
      }
    }

    @Override
    protected void onBytes(String socket, byte[] bytes) {
      sendBytes(socket, bytes);
      closeSocket(socket, bytes[0] * 1000, "that is all");
      sendBytes(socket, bytes);
    }

    @Override
    protected void onSocketClose(String socket, int code, String reason) {
      sendText(openSockets(), nameOf(socket) + " left with " + code);
    }

    private String nameOf(String socket) {
      return attachmentOf(socket, Member.class).orElseThrow().name();
    }

    public boolean kick(String socket) {
      closeSocket(socket, "kicked", "go away");
      return openSockets().contains(socket);
    }

    public boolean remembers(String socket) {
      return attachmentOf(socket, Member.class).isPresent();
    }
  }

  private final TestObject<Chat> chat = tenure.object(Chat.class, "x");

  private TestRawSocket join(String name) {
    return chat.connectRaw("/?name=" + name, Map.of(), List.of("v1", "v2"));
  }

  @Test
  void socketsAndTheirAttachments_outliveACrash() {
    TestRawSocket ann = join("ann");
    TestRawSocket bob = join("bob");
    ann.sendText("hello");

    chat.crashOwner();
    bob.sendText("hi");

    assertThat(ann.subprotocol()).isEqualTo("v2");
    assertThat(ann.texts()).isEqualTo(bob.texts()).containsExactly("ann: hello", "bob: hi");
  }

  @Test
  void socketCloses_theHookStillSeesItsAttachment_andThenThatIsGone() {
    TestRawSocket ann = join("ann");
    TestRawSocket bob = join("bob");

    bob.close(1001, "");

    assertThat(ann.texts()).containsExactly("bob left with 1001");
    assertThat(chat.call(Chat::remembers, bob.id())).isFalse();
  }

  @Test
  void messageIsRejected_nothingOfItIsSent_andItsSocketCloses() {
    TestRawSocket ann = join("ann");
    TestRawSocket bob = join("bob");

    assertThatThrownBy(() -> bob.sendText("spam")).isInstanceOf(Rejected.class);

    assertThat(bob.closeCode()).isEqualTo(4409);
    assertThat(bob.closeReason()).isEqualTo("no spam");
    assertThat(ann.texts()).containsExactly("bob left with 4409");
  }

  @Test
  void objectClosesASocket_thatGetsWhatCameBefore_andNothingAfter() {
    TestRawSocket ann = join("ann");

    ann.sendBytes(new byte[] {4});

    assertThat(ann.bytes()).containsExactly(new byte[] {4});
    assertThat(ann.closeCode()).isEqualTo(4000);
  }

  public static final class OlderThanTheHook extends DurableObject {
    @Override
    public void onText(String from, String body) {}
  }

  @Test
  void publicMethodHasAHooksName_itsTypeIsRefused() {
    assertThatThrownBy(() -> tenure.object(OlderThanTheHook.class, "x"))
        .hasMessageContaining("make it protected");
  }

  @Test
  void socketIsClosedWithAWordAsItsCode_itIsNotOpenAnyMore() {
    TestRawSocket ann = join("ann");

    assertThat(chat.call(Chat::kick, ann.id())).isFalse();

    assertThat(ann.closeCode()).isEqualTo(4409);
  }

  @Test
  void closeCodeIsNoWebSockets_theTurnFails() {
    assertThatThrownBy(() -> join("ann").sendBytes(new byte[] {2})).hasMessageContaining("2000");
  }

  @Test
  void socketIsRefused_nobodyHearsOfIt() {
    TestRawSocket ann = join("ann");

    assertThatThrownBy(chat::connectRaw).isInstanceOf(Rejected.class);

    assertThat(ann.texts()).isEmpty();
  }
}
