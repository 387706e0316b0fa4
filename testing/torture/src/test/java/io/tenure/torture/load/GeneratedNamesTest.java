package io.tenure.torture.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.sun.net.httpserver.HttpServer;
import io.tenure.torture.history.Recorder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An edge that generates no names must not go unnoticed. */
class GeneratedNamesTest {
  private final List<String> announced = new ArrayList<>();
  private HttpServer server;
  private Recorder recorder;
  private Caller caller;
  private Edge edge;

  @BeforeEach
  void listen(@TempDir Path folder) throws IOException {
    recorder = new Recorder(folder.resolve("history"), 0, Duration.ZERO, announced::add);
    caller = new Caller(recorder);
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    edge = new Edge("a", URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
  }

  @AfterEach
  void stop() throws IOException {
    server.stop(0);
    recorder.close();
  }

  @Test
  void edgeAnswersWithNoName_breaksTheContractAndEndsTheRun() {
    answerWith(200, "{}");

    assertThatIllegalStateException().isThrownBy(() -> caller.generateName(edge, "x"));

    assertThat(announced).singleElement().asString().contains("DID NOT HOLD");
  }

  @Test
  void edgeSaysToRetryDuringAFault_thePlainNameIsNoted() {
    answerWith(503, "{\"retryable\": true}");

    assertThat(caller.generateNameIfAble(edge, "x")).isEqualTo("x");

    assertThat(announced).singleElement().asString().contains("a generated no name for x");
  }

  private void answerWith(int status, String body) {
    server.createContext(
        "/v1/names",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(status, body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
  }
}
