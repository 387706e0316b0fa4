package io.tenure.dev;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Serves Quillroom's page, and lets that page kill and freeze nodes.
 *
 * <p>It runs in the {@code dev} process, so it outlives any node, and a real node contains no such
 * controls. The page's calls and sockets go straight to the edges, as any application's would.
 */
final class DemoServer {
  private static final Pattern FILE = Pattern.compile("/([a-z-]+\\.(html|css|js|svg))");
  private static final Pattern FAULT =
      Pattern.compile("/dev/nodes/([\\w-]+)/(kill|freeze|thaw|restart)");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private final HttpServer server;
  private final Path files;

  private DemoServer(HttpServer server, Path files) {
    this.server = server;
    this.files = files;
  }

  /** Takes the port, but serves nothing yet. The cluster can do without a page if it is taken. */
  static Optional<DemoServer> bind(int port, Path files) {
    try {
      var address = new InetSocketAddress(InetAddress.ofLiteral(DevNode.LOOPBACK), port);
      return Optional.of(new DemoServer(HttpServer.create(address, 0), files));
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  String url() {
    return origins().getFirst();
  }

  List<String> origins() {
    int port = server.getAddress().getPort();
    return List.of("http://" + DevNode.LOOPBACK + ":" + port, "http://localhost:" + port);
  }

  void start(FaultInjector faults) {
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", exchange -> serve(exchange, faults));
    server.start();
  }

  private void serve(HttpExchange exchange, FaultInjector faults) throws IOException {
    String path = exchange.getRequestURI().getPath();
    Matcher file = FILE.matcher(path.equals("/") ? "/index.html" : path);
    Matcher fault = FAULT.matcher(path);
    boolean isGet = exchange.getRequestMethod().equals("GET");
    if (!isOwnRequest(exchange, isGet)) {
      respond(exchange, 403, "text/plain", "only Quillroom's own page may do this");
    } else if (isGet && path.equals("/dev/nodes")) {
      respond(exchange, 200, "application/json", faults.describeNodes());
    } else if (isGet && file.matches() && Files.exists(files.resolve(file.group(1)))) {
      String text = Files.readString(files.resolve(file.group(1)));
      respond(exchange, 200, CONTENT_TYPES.get(file.group(2)), text);
    } else if (exchange.getRequestMethod().equals("POST") && fault.matches()) {
      Optional<String> refusal = faults.apply(fault.group(1), fault.group(2));
      respond(exchange, refusal.isEmpty() ? 200 : 409, "text/plain", refusal.orElse("done"));
    } else {
      respond(exchange, 404, "text/plain", "there is no such page");
    }
  }

  /**
   * Any web site can make a browser send requests here. The Origin header gives away a foreign
   * page, and the Host header one whose DNS name was pointed at this machine.
   */
  private boolean isOwnRequest(HttpExchange exchange, boolean isGet) {
    String own = "http://" + exchange.getRequestHeaders().getFirst("Host");
    return origins().contains(own)
        && (isGet || own.equals(exchange.getRequestHeaders().getFirst("Origin")));
  }

  private static void respond(HttpExchange exchange, int status, String type, String text)
      throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", type + "; charset=utf-8");
      exchange.getResponseHeaders().set("Cache-Control", "no-cache");
      exchange
          .getResponseHeaders()
          .set("Content-Security-Policy", "script-src 'self'; frame-ancestors 'none'");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
