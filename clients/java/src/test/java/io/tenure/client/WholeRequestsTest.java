package io.tenure.client;

import static io.tenure.client.ScriptedEdge.ok;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import io.tenure.api.WebRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a caller gives reaches the edge as it is, or is refused before anything is sent. */
class WholeRequestsTest {
  private ScriptedEdge edge;
  private TenureClient client;

  @AfterEach
  void close() {
    client.close();
    edge.close();
  }

  @Test
  void keyOrHeaderWouldBeChanged_nothingIsSent() throws IOException {
    RemoteObject object = objectThatAnswers(ok("1"));

    for (String key : List.of("pay-müller", "pay ", "")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> object.withKey(key).call("add", Map.of(), Long.class));
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> object.request(WebRequest.of("PUT", "/").withHeader("File", "résumé")));
    assertThat(edge.requests).isEmpty();
  }

  @Test
  void requestHasOddCharactersAndItsOwnKey_theyArriveAsTheyAre() throws IOException {
    objectThatAnswers(ok("1"))
        .request(
            WebRequest.of("PUT", "/e\u0301%2F?t=c#1&u=a b").withHeader("Idempotency-Key", "k"));

    assertThat(edge.requests)
        .containsExactly(
            new ScriptedEdge.Request("PUT", "/v1/http/a/b/e%CC%81%2F?t=c%231&u=a%20b", "k", ""));
  }

  @Test
  void largeBytesHaveANullAndAStringBesideThem_bothAreNamed() throws IOException {
    List<Headers> seen = new CopyOnWriteArrayList<>();
    HttpHandler noting =
        exchange -> {
          seen.add(exchange.getRequestHeaders());
          ok("1").handle(exchange);
        };

    objectThatAnswers(noting)
        .call(
            "put",
            Map.of("data", new byte[800_000], "to", Optional.empty(), "note", "x"),
            Long.class);

    assertThat(seen.getFirst().getFirst("Tenure-Nulls")).isEqualTo("to");
    assertThat(seen.getFirst().getFirst("Tenure-Strings")).isEqualTo("note,data");
  }

  @Test
  void proxyAnswersWithAPageOfItsOwn_theCallIsRetried() throws IOException {
    HttpHandler page =
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "text/html");
          ok("Back soon").handle(exchange);
        };

    objectThatAnswers(page, ok("null")).call("clear", Map.of(), Void.class);

    assertThat(edge.requests).hasSize(2);
  }

  private RemoteObject objectThatAnswers(HttpHandler... answers) throws IOException {
    edge = new ScriptedEdge(answers);
    client = TenureClient.builder(List.of(edge.url())).build();
    return client.object("a", "b");
  }
}
