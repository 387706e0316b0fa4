package io.tenure.system.security;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** An OTLP/HTTP endpoint, which decodes what it is sent by OpenTelemetry's published schema. */
final class TraceCollector {
  static final String HEADER = "x-api-key";
  static final String KEY = "the-collectors-key";

  /** A span, and the id of the node that sent it. */
  record Received(String node, Span span) {
    String attribute(String key) {
      return valueOf(key, span.getAttributesList());
    }
  }

  private final Queue<Received> received = new ConcurrentLinkedQueue<>();
  private final HttpServer server;

  TraceCollector() {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.createContext("/v1/traces", this::take);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  List<Received> all() {
    return List.copyOf(received);
  }

  List<Received> trace(String id) {
    return received.stream().filter(it -> hex(it.span().getTraceId()).equals(id)).toList();
  }

  static String hex(ByteString id) {
    return HexFormat.of().formatHex(id.toByteArray());
  }

  private void take(HttpExchange exchange) throws IOException {
    try (exchange) {
      var request = ExportTraceServiceRequest.parseFrom(exchange.getRequestBody());
      if (!KEY.equals(exchange.getRequestHeaders().getFirst(HEADER))) {
        exchange.sendResponseHeaders(401, -1);
        return;
      }
      for (ResourceSpans fromNode : request.getResourceSpansList()) {
        String node = valueOf("service.instance.id", fromNode.getResource().getAttributesList());
        fromNode.getScopeSpansList().stream()
            .flatMap(scope -> scope.getSpansList().stream())
            .forEach(span -> received.add(new Received(node, span)));
      }
      exchange.sendResponseHeaders(200, -1);
    }
  }

  private static String valueOf(String key, List<KeyValue> attributes) {
    return attributes.stream()
        .filter(attribute -> attribute.getKey().equals(key))
        .map(attribute -> attribute.getValue().getStringValue())
        .findFirst()
        .orElse("");
  }
}
