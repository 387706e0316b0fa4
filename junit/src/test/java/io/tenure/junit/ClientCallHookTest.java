package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Caller;
import io.tenure.api.Cell;
import io.tenure.api.ClientCall;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClientCallHookTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static final class Team extends DurableObject {
    private final Cell<String> admin = cell("admin", "ann");

    @Override
    protected void onClientCall(ClientCall call) {
      String who = caller().map(Caller::subject).orElse("nobody");
      if (who.equals("vandal")) {
        admin.set(who);
      } else if (who.equals("nobody") || (!call.isReadOnly() && !who.equals(admin.get()))) {
        throw new Rejected(who + " may not use " + call.method());
      }
    }

    public void promote(String who) {
      admin.set(who);
    }

    @ReadOnly
    public String admin() {
      return admin.get();
    }

    @Override
    protected WebResponse onRequest(WebRequest request) {
      return WebResponse.empty(204);
    }

    @Override
    protected void onText(String socket, String text) {}
  }

  private final TestObject<Team> team = tenure.object(Team.class, "x");

  @Test
  void hook_seesTheCallerTheMethodAndTheState_andCanRefuse() {
    tenure.callAs("bob", Map.of());
    assertThatThrownBy(() -> team.call(Team::promote, "bob")).hasMessage("bob may not use promote");
    assertThat(team.call(Team::admin)).isEqualTo("ann");

    tenure.callAs("ann", Map.of());
    team.call(Team::promote, "bob");

    assertThatThrownBy(() -> team.call(Team::promote, "ann")).isInstanceOf(Rejected.class);
  }

  @Test
  void hook_comesBeforeSocketsAndHttpRequestsToo() {
    assertThatThrownBy(team::connect).hasMessage("nobody may not use onConnect");

    tenure.callAs("bob", Map.of());
    String socket = team.connect();

    assertThatThrownBy(() -> team.callOn(socket, () -> team.call(Team::promote, "bob")))
        .isInstanceOf(Rejected.class);
    assertThatThrownBy(team::connectRaw).hasMessage("bob may not use onConnect");
    assertThat(team.request(WebRequest.of("GET", "/")).status()).isEqualTo(204);
    assertThatThrownBy(() -> team.request(WebRequest.of("POST", "/")))
        .hasMessage("bob may not use onRequest");
  }

  @Test
  void anotherObjectCalls_theHookDoesNotRun() {
    team.callFrom("office", "main", () -> team.call(Team::promote, "bob"));

    assertThat(team.callFrom("office", "main", () -> team.call(Team::admin))).isEqualTo("bob");
  }

  @Test
  void hookWrites_theTurnFails() {
    tenure.callAs("vandal", Map.of());

    assertThatThrownBy(() -> team.call(Team::promote, "bob"))
        .hasMessageContaining("onClientCall may not write");
  }
}
