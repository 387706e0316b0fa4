package io.tenure.system.security;

import static io.tenure.system.security.TraceCollector.hex;
import static org.assertj.core.api.Assertions.assertThat;

import io.opentelemetry.proto.trace.v1.Status;
import io.tenure.system.security.TraceCollector.Received;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Json;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Traces, logs and metrics by method. Calls enter in region b, for objects that live in a. */
class TelemetryTest extends OnSecureCluster {
  private static final String CLIENTS_SPAN = "b7ad6b7169203331";

  private final Client edge = CLUSTER.edge("b");
  private String trace;
  private String traceparent;

  @BeforeEach
  void drawTraceId() {
    trace = UUID.randomUUID().toString().replace("-", "");
    traceparent = "00-" + trace + "-" + CLIENTS_SPAN + "-01";
  }

  @Test
  void writeComesWithATraceparent_itsSpansLeadFromTheEdgeToTheCommit() {
    Name counter = existing("counter", "add", "{\"by\":1}");
    Name untraced = existing("counter", "add", "{\"by\":1}");
    edge.insist(write(untraced, "add", "{\"by\":1}").withHeader("traceparent", unsampled()));

    Reply reply =
        edge.insist(
            write(counter, "add", "{\"by\":1}")
                .withHeader("traceparent", traceparent)
                .withHeader("tracestate", "vendor=x"));

    Received commit = awaitSpan("commit");
    Received serve = parentOf(commit);
    Received call = parentOf(serve);
    assertThat(serve.span().getName()).isEqualTo("serve");
    assertThat(parentOf(awaitSpan("turn"))).isEqualTo(serve);
    assertThat(commit.node()).isEqualTo(reply.owner());
    assertThat(commit.span().getTraceState()).isEqualTo("vendor=x");
    assertThat(call.node()).isEqualTo("b-node-1");
    assertThat(call.span().getName()).isEqualTo("counter.add");
    assertThat(hex(call.span().getParentSpanId())).isEqualTo(CLIENTS_SPAN);
    assertThat(call.attribute("tenure.name")).isEqualTo(counter.name());
    assertThat(COLLECTOR.all())
        .noneMatch(it -> it.attribute("tenure.name").equals(untraced.name()));
  }

  @Test
  void socketsCallComesWithATraceparent_isTracedToo() {
    try (Socket socket = edge.open(existing("counter", "add", "{\"by\":1}"))) {
      socket.send(
          """
          {"t":"call","id":1,"method":"add","args":{"by":1},"traceparent":"%s"}
          """
              .formatted(traceparent));
      socket.nextAnswer();
    }

    assertThat(parentOf(parentOf(awaitSpan("commit"))).span().getName()).isEqualTo("counter.add");
  }

  @Test
  void tracedTurnCallsAnotherObject_theTraceGoesOnThere() {
    Name caller = existing("diary", "sign", "{}");
    String arguments = "{\"other\":\"" + existing("diary", "sign", "{}").name() + "\"}";

    edge.insist(write(caller, "signAnother", arguments).withHeader("traceparent", traceparent))
        .value();

    Received callee = await("the callee", it -> it.attribute("tenure.method").equals("sign"));
    assertThat(parentOf(parentOf(callee)).span().getName()).isEqualTo("diary.signAnother");
  }

  @Test
  void tracedCallPrintsAndFails_everyLogLineIsJsonAndItsOwnNameTheTrace() throws IOException {
    Name diary = existing("diary", "sign", "{}");
    String text = "a \\\"quote\\\"\\nand a second line";

    Reply reply =
        edge.insist(
            write(diary, "complain", "{\"text\":\"" + text + "\"}")
                .withHeader("traceparent", traceparent));

    assertThat(reply.status()).isEqualTo(500);
    assertThat(awaitSpan("diary.complain").span().getStatus().getCode())
        .isEqualTo(Status.StatusCode.STATUS_CODE_ERROR);
    List<JsonNode> lines =
        Files.readAllLines(CLUSTER.node(reply.owner()).log()).stream().map(Json::parse).toList();
    assertThat(lines).allMatch(line -> line.has("time") && line.has("level"));
    List<JsonNode> own =
        lines.stream().filter(line -> line.path("trace_id").asString("").equals(trace)).toList();
    assertThat(own).allMatch(line -> line.get("node").asString().equals(reply.owner()));
    assertThat(own)
        .extracting(line -> line.get("message").asString())
        .startsWith("a \"quote\"", "and a second line")
        .anyMatch(message -> message.contains("IllegalStateException"));
  }

  @Test
  void methodsAreCalled_eachIsCountedOnceAndMadeUpOnesAreNot() {
    String set = "tenure_method_calls_total{code=\"ok\",method=\"cas\",type=\"register\"} ";
    double before = sumOverNodes(set);

    for (int i = 0; i < 5; i++) {
      edge.insist(write(Name.fresh("register"), "cas", "{\"expect\":null,\"value\":1}")).value();
    }
    edge.insist(write(Name.fresh("register"), "madeUp", "{}"));
    edge.insist(write(Name.fresh("madeup"), "cas", "{}"));
    try (Socket socket = edge.open(Name.fresh("register"))) {
      // This refusal is recorded under the call's key, and so goes further into the host.
      socket.call(1, "madeUp", "{}");
      socket.nextAnswer();
    }

    assertThat(sumOverNodes(set) - before).isEqualTo(5);
    for (Node node : CLUSTER.nodes()) {
      assertThat(node.client().get("/metrics").body()).doesNotContainIgnoringCase("madeup");
    }
  }

  private static double sumOverNodes(String series) {
    return CLUSTER.nodes().stream()
        .flatMap(node -> node.client().get("/metrics").body().lines())
        .filter(line -> line.startsWith(series))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .sum();
  }

  private String unsampled() {
    return traceparent.replaceFirst("01$", "00");
  }

  private Name existing(String type, String method, String arguments) {
    Name object = Name.fresh(type);
    edge.insist(write(object, method, arguments)).value();
    return object;
  }

  private static Call write(Name object, String method, String arguments) {
    return object.post(method, arguments).withHome("a").withKey(Keys.timed());
  }

  private Received awaitSpan(String name) {
    return await("a span named " + name, it -> it.span().getName().equals(name));
  }

  private Received parentOf(Received child) {
    return await("a parent", it -> it.span().getSpanId().equals(child.span().getParentSpanId()));
  }

  private Received await(String what, Predicate<Received> wanted) {
    return Patience.await(what)
        .until(
            () -> COLLECTOR.trace(trace).stream().filter(wanted).findFirst(), Optional::isPresent)
        .orElseThrow();
  }
}
