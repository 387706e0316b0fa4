package io.tenure.code;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.admin.AdminCredentials;
import io.tenure.code.command.Deployer;
import io.tenure.code.command.EdgeClient;
import io.tenure.code.local.JarBundles;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Jars;
import io.tenure.runtime.MemoryState;
import io.tenure.runtime.Outcome;
import io.tenure.wire.CodeReply;
import io.tenure.wire.DeployReport;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.SignedBundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The command and a real registry, behind an edge that can fail after a deployment is stored. */
class RepeatedRollbackTest {
  private final Registry registry = new Registry(DeployTrust.ANYBODY, () -> "");
  private final MemoryState state = new MemoryState();
  private final List<SignedBundle> versions = new ArrayList<>();
  private final List<EdgeClient> clients = new ArrayList<>();
  private HttpServer server;
  private volatile String failingStep = "";
  private volatile int failingStatus;
  private volatile List<String> typesOfOtherHost = List.of("shop");

  @BeforeEach
  void deployThreeVersions(@TempDir Path folder) throws Exception {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/v1/admin/deploy/", this::serve);
    server.start();
    for (String name : List.of("First", "Second", "Third")) {
      JarBundles.Packed jar = JarBundles.pack(List.of(Jars.compile(folder, name, "")));
      versions.add(command().deploy(jar, Deployments.ALL_NAMES).deployment().getBase());
    }
  }

  @AfterEach
  void stop() {
    clients.forEach(EdgeClient::close);
    server.stop(0);
  }

  @Test
  void aRollbackIsInterrupted_itsRepeatFinishesItAndTheNextGoesFurther() throws Exception {
    failAfter("settle", 403);
    assertThatThrownBy(command()::rollBack).isInstanceOf(CodeRefused.class);
    assertThat(command().present().getBase()).isEqualTo(versions.get(1));
    failingStep = "";

    assertThat(command().rollBack().getBase()).isEqualTo(versions.get(1));
    assertThat(command().rollBack().getBase()).isEqualTo(versions.get(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 503})
  void theAnswerToItsConfirmationIsLost_theRollbackSucceeds(int status) throws Exception {
    failAfter(RegistryCalls.CONFIRM, status);

    assertThat(commandWith(Duration.ofSeconds(10)).rollBack().getBase()).isEqualTo(versions.get(1));
  }

  @Test
  void aHostHasNoJarsOfItsOwn_aRollbackToThoseIsRefused() throws Exception {
    var _ = command().rollBack();
    var _ = command().rollBack();
    typesOfOtherHost = List.of();

    assertThatThrownBy(command()::rollBack).hasMessageContaining("the hosts [other] have none");
    assertThat(command().present().getBase()).isEqualTo(versions.get(0));
  }

  private void failAfter(String step, int status) {
    failingStatus = status;
    failingStep = step;
  }

  private Deployer command() throws Exception {
    return commandWith(Duration.ofMinutes(5));
  }

  private Deployer commandWith(Duration patience) throws Exception {
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    clients.add(new EdgeClient(url, new AdminCredentials(), patience));
    return new Deployer(clients.getLast(), Signer.NOBODY, _ -> false, _ -> {});
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String step = Path.of(exchange.getRequestURI().getPath()).getFileName().toString();
      ByteString answer = answerTo(step, ByteString.readFrom(exchange.getRequestBody()));
      exchange.sendResponseHeaders(step.equals(failingStep) ? failingStatus : 200, 0);
      answer.writeTo(exchange.getResponseBody());
    }
  }

  private static CodeReply replyWith(List<String> types) {
    return CodeReply.newBuilder().addTypes(CodeReply.Types.newBuilder().addAllNames(types)).build();
  }

  private ByteString answerTo(String step, ByteString argument) {
    if (!registry.methods().contains(step)) {
      return DeployReport.newBuilder()
          .putHosts("host", replyWith(List.of("shop")))
          .putHosts("other", replyWith(typesOfOtherHost))
          .build()
          .toByteString();
    }
    Outcome outcome =
        registry
            .newInstance(RegistryCalls.OBJECT)
            .run(step, new Arguments(argument, false, Optional::empty, 0, ""), state);
    return ((Outcome.Returned) outcome).json();
  }
}
