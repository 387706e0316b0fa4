package io.tenure.junit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.Rejected;
import io.tenure.api.spi.JsonMapping;
import io.tenure.host.reply.Replies;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCall;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.Application;
import io.tenure.runtime.Environment;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * The process behind {@code tenure-objects/testing}, which {@code ./tenure test-host} starts. It
 * lets a Vitest test use a {@link TenureExtension}, so tests in both languages run on a real host.
 * Each order is a line of JSON on standard input, and gets one line in answer.
 */
final class ScriptTestHost {
  private final BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
  private final PrintStream out = System.out;
  private final Map<String, String> config = new ConcurrentHashMap<>();
  private final Map<String, LocalClient> clients = new HashMap<>();
  private volatile TenureExtension test = new TenureExtension();
  private Application application;

  private ScriptTestHost() {}

  public static void main(String[] arguments) {
    var host = new ScriptTestHost();
    System.setOut(System.err);
    for (JsonNode order = host.read(); order != null; order = host.read()) {
      host.write(host.answerTo(order));
    }
    System.exit(0);
  }

  private JsonNode read() {
    try {
      String line = in.readLine();
      return line == null ? null : JsonMapping.VALUES.readTree(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(Map<String, ?> answer) {
    out.writeBytes(JsonMapping.VALUES.writeValueAsBytes(answer));
    out.println();
  }

  private Map<String, ?> answerTo(JsonNode order) {
    try {
      Object value = order.has("object") ? obey(order, clientOf(order)) : obey(order);
      return value instanceof Reply reply ? answerIn(reply) : Map.of("value", value);
    } catch (RuntimeException e) {
      return Map.of("failure", e.getMessage() != null ? e.getMessage() : e.toString());
    }
  }

  private static Map<String, ?> answerIn(Reply reply) {
    if (Replies.answerIn(reply)
        instanceof CallAnswer.Rejected(Outcome.Rejected(var detail, var code, var data))) {
      return Map.of("rejection", detail, "code", code, "data", data);
    }
    return Map.of(
        reply.getStatus() == Status.OK ? "value" : "failure", reply.getValue().toStringUtf8());
  }

  private Object obey(JsonNode order) {
    switch (text(order, "do")) {
      case "load" -> load(order.get("files").valueStream().map(JsonNode::asString).toList());
      case "reset" -> reset();
      case "config" -> config.putAll(members(order.get("values"), text -> text));
      case "callAs" ->
          test.callAs(text(order, "subject"), members(order.get("claims"), Json::parse));
      case "runsPerTurn" -> test.runsPerTurn(order.get("runs").asInt());
      case "setTime" -> test.setTime(Instant.ofEpochMilli(order.get("millis").asLong()));
      case "advance" -> test.advance(Duration.ofMillis(order.get("millis").asLong()));
      case "settle" -> test.settle();
      case "replaceEffect" ->
          test.replaceEffectNamed(
              text(order, "name"), input -> standIn(text(order, "name"), input));
      case "now" -> {}
      default -> throw new IllegalArgumentException("this tenure command is too old for the test");
    }
    return test.now().toEpochMilli();
  }

  private Object obey(JsonNode order, LocalClient client) {
    String socket = text(order, "socket");
    return switch (text(order, "do")) {
      case "call" -> call(order, client);
      case "fetch" -> fetch(order, client);
      case "events" -> texts(client.events());
      case "connect" -> client.connect(members(order.get("parameters"), text -> text));
      case "messages" -> texts(client.messagesTo(socket));
      case "isOpen" -> client.isOpen(socket);
      case "disconnect" -> {
        client.disconnect(socket);
        yield true;
      }
      case "sendYjsUpdate" ->
          new LocalEditor(client).send(socket, order.get("update").binaryValue());
      case "yjsDocument" -> new LocalEditor(client).document();
      case "connectRaw" ->
          client.raw.connect(
              text(order, "target"),
              members(order.get("headers"), text -> text),
              order.get("subprotocols").valueStream().map(JsonNode::asString).toList());
      case "sendRaw" -> sendRaw(order, client.raw.socket(socket));
      case "describeRaw" -> describe(client.raw.socket(socket));
      case "closeRaw" -> {
        client.raw.socket(socket).close(order.get("code").asInt(), text(order, "reason"));
        yield true;
      }
      case "crashOwner" -> {
        client.crashOwner();
        yield true;
      }
      default -> obey(order);
    };
  }

  private static Object sendRaw(JsonNode order, TestRawSocket socket) {
    Reply reply =
        order.has("text")
            ? socket.send(Methods.RAW_TEXT, ByteString.copyFromUtf8(text(order, "text")))
            : socket.send(Methods.RAW_BYTES, ByteString.copyFrom(order.get("bytes").binaryValue()));
    return reply.getStatus() == Status.OK ? true : reply;
  }

  private static Object describe(TestRawSocket socket) {
    return Map.of(
        "subprotocol",
        socket.subprotocol(),
        "messages",
        socket.received.stream()
            .map(it -> it instanceof String ? it : Map.of("bytes", it))
            .toList(),
        "code",
        socket.closeCode(),
        "reason",
        socket.closeReason());
  }

  private static Reply call(JsonNode order, LocalClient client) {
    Map<String, Object> arguments =
        new LinkedHashMap<>(members(order.get("arguments"), Json::parse));
    for (JsonNode name : order.path("bytes")) {
      arguments.compute(name.asString(), (_, base64) -> ((Json) base64).as(byte[].class));
    }
    Supplier<Reply> call = () -> client.call(text(order, "method"), arguments);
    if (order.has("socket")) {
      return client.callOn(text(order, "socket"), call);
    } else if (order.has("from")) {
      return client.callFrom(text(order, "from"), call);
    }
    return order.has("crashes") ? client.freezeOwnerDuring(call).thaw() : call.get();
  }

  private static Object fetch(JsonNode order, LocalClient client) {
    WebCall.Builder call =
        WebCall.newBuilder()
            .setMethod(text(order, "method"))
            .setPath(text(order, "path"))
            .setQuery(text(order, "query"))
            .setBody(ByteString.copyFrom(order.get("body").binaryValue()))
            .setIsAuthorized(!order.get("anonymous").asBoolean());
    members(order.get("headers"), text -> text)
        .forEach((name, value) -> call.addHeadersBuilder().setName(name).setValue(value));
    Reply reply = client.request(call);
    if (reply.getStatus() != Status.OK) {
      return reply;
    }
    WebAnswer answer = WebCalls.answerIn(reply.getValue()).orElseThrow();
    List<List<String>> headers =
        answer.getHeadersList().stream().map(it -> List.of(it.getName(), it.getValue())).toList();
    return Map.of(
        "status", answer.getStatus(), "headers", headers, "body", answer.getBody().toByteArray());
  }

  private void load(List<String> files) {
    var environment = new Environment(config, () -> test.now());
    application = Application.load(files.stream().map(Path::of).toList(), environment);
  }

  private void reset() {
    test = new TenureExtension();
    config.clear();
    clients.clear();
    for (String name : application.typeNames()) {
      test.addType(name, application.type(name).orElseThrow());
    }
  }

  private LocalClient clientOf(JsonNode order) {
    String type = text(order, "type");
    if (application.type(type).isEmpty()) {
      throw new IllegalArgumentException(
          "there is no type '%s'; there are %s".formatted(type, application.typeNames()));
    }
    return clients.computeIfAbsent(
        type + "/" + text(order, "object"),
        object -> new LocalClient(test, application.type(type).orElseThrow(), object));
  }

  /** Has the test's own function run in place of an effect. */
  private Json standIn(String effect, ByteString input) {
    write(Map.of("standIn", effect, "input", input.toStringUtf8()));
    JsonNode answer = read();
    if (answer.has("rejection")) {
      String code = text(answer, "code");
      throw new Rejected(
          code.isEmpty() ? null : code,
          text(answer, "rejection"),
          Json.parse(text(answer, "data")));
    } else if (answer.has("failure")) {
      throw new IllegalStateException(text(answer, "failure"));
    }
    return Json.parse(text(answer, "value"));
  }

  private static String text(JsonNode order, String member) {
    return order.path(member).asString("");
  }

  private static List<String> texts(List<ByteString> all) {
    return all.stream().map(ByteString::toStringUtf8).toList();
  }

  private static <V> Map<String, V> members(JsonNode texts, Function<String, V> reader) {
    Map<String, V> members = new LinkedHashMap<>();
    texts.forEachEntry((name, text) -> members.put(name, reader.apply(text.asString())));
    return members;
  }
}
