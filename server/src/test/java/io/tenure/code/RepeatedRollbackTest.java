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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command and a real registry, behind an edge that can fail after a deployment is stored. */
class RepeatedRollbackTest {
  private final Registry registry = new Registry(DeployTrust.ANYBODY, () -> "");
  private final MemoryState state = new MemoryState();
  private volatile boolean failsToSettle;

  @Test
  void aRollbackIsInterrupted_itsRepeatFinishesItAndTheNextGoesFurther(@TempDir Path folder)
      throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/v1/admin/deploy/", this::serve);
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var edge = new EdgeClient(url, new AdminCredentials(), Duration.ofMinutes(5))) {
      var deployer = new Deployer(edge, Signer.NOBODY, _ -> false, _ -> {});
      List<SignedBundle> versions = new ArrayList<>();
      for (String name : List.of("First", "Second", "Third")) {
        JarBundles.Packed jar = JarBundles.pack(List.of(Jars.compile(folder, name, "")));
        versions.add(deployer.deploy(jar, Deployments.ALL_NAMES).deployment().getBase());
      }
      failsToSettle = true;
      assertThatThrownBy(deployer::rollBack).isInstanceOf(CodeRefused.class);
      assertThat(deployer.present().getBase()).isEqualTo(versions.get(1));
      failsToSettle = false;

      assertThat(deployer.rollBack().getBase()).isEqualTo(versions.get(1));
      assertThat(deployer.rollBack().getBase()).isEqualTo(versions.get(0));
    } finally {
      server.stop(0);
    }
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String step = Path.of(exchange.getRequestURI().getPath()).getFileName().toString();
      ByteString answer = answerTo(step, ByteString.readFrom(exchange.getRequestBody()));
      exchange.sendResponseHeaders(failsToSettle && step.equals("settle") ? 403 : 200, 0);
      answer.writeTo(exchange.getResponseBody());
    }
  }

  private ByteString answerTo(String step, ByteString argument) {
    if (!registry.methods().contains(step)) {
      CodeReply loaded =
          CodeReply.newBuilder().addTypes(CodeReply.Types.newBuilder().addNames("shop")).build();
      return DeployReport.newBuilder().putHosts("host", loaded).build().toByteString();
    }
    Outcome outcome =
        registry
            .newInstance(RegistryCalls.OBJECT)
            .run(step, new Arguments(argument, false, Optional::empty, 0, ""), state);
    return ((Outcome.Returned) outcome).json();
  }
}
