package io.tenure.system.typescript;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.system.Clusters;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** An agent's model leaves its first request for some steps unanswered, while a fault strikes. */
class EffectStepsTest {
  private static final Name AGENT = new Name("agent", "x");

  private final List<String> asked = new CopyOnWriteArrayList<>();

  @Test
  void aDeployAMoveAndAFailover_repeatOnlyTheStepThatWasUnderWay() throws IOException {
    String zoo = TypeScriptProjects.build(TypeScriptProjects.ZOO, "effect-steps-build");
    var model = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    model.createContext("/", this::answer);
    model.start();
    try (Cluster cluster = Clusters.start("effect-steps", "--app=" + zoo)) {
      String plan =
          """
          {"url": "http://127.0.0.1:%d/", "rounds": [["a"], ["B"], ["c"], ["D"], ["e"], ["F"]]}
          """
              .formatted(model.getAddress().getPort());
      cluster.edge("a").insist(AGENT.post("think", plan).withKey(Keys.timed())).value();

      awaitRequestFor("B");
      TypeScriptProjects.deployChanged(cluster, zoo);
      awaitRequestFor("D");
      TypeScriptProjects.move(cluster, AGENT, "c");
      awaitRequestFor("F");
      cluster.ownerOf(AGENT).kill();

      Patience.await("the answer")
          .untilAsserted(
              () ->
                  assertThat(cluster.edge("a").insist(AGENT.get("answer")).value().asString())
                      .isEqualTo("a B c D e F"));
      assertThat(asked).containsExactly("a", "B", "B", "c", "D", "D", "e", "F", "F");
    } finally {
      model.stop(0);
    }
  }

  private void awaitRequestFor(String step) {
    Patience.await("step " + step).until(() -> asked.contains(step));
  }

  private void answer(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    String step = new String(body, UTF_8);
    boolean isAnswered = Character.isLowerCase(step.charAt(0)) || asked.contains(step);
    asked.add(step);
    if (isAnswered) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    }
  }
}
