package io.tenure.schedules.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.net.Network;
import io.tenure.schedules.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Makes HTTP requests to one node, from that node's own machine. Each call blocks. */
public final class AdminClient {
  private static final Duration PATIENCE = Duration.ofSeconds(7);

  /** The status is 0 if nothing came back. */
  public record Response(int status, String body) {
    public static final Response NONE = new Response(0, "no answer");

    public boolean isOk() {
      return status == 200;
    }

    /** Whether the request may or may not have been carried out. */
    public boolean isUndecided() {
      return status == 0 || status >= 500;
    }

    @Override
    public String toString() {
      return status + " " + body;
    }
  }

  private final Network network;
  private final Node node;

  AdminClient(Network network, Node node) {
    this.network = network;
    this.node = node;
  }

  public Response request(String method, String path) {
    return request(method, path, "");
  }

  /** Each of the further headers ends in CR LF. */
  public Response request(String method, String path, String headers) {
    var response = new CompletableFuture<Response>();
    String request =
        "%s %s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\nConnection: close\r\n%s\r\n"
            .formatted(method, path, headers);
    Scheduler.after(PATIENCE.toNanos(), () -> response.complete(Response.NONE));
    network.connect(node.id(), node.httpPort(), socket -> exchange(socket, request, response));
    return response.join();
  }

  private static void exchange(
      Optional<Socket> connected, String request, CompletableFuture<Response> response) {
    if (connected.isEmpty()) {
      response.complete(Response.NONE);
      return;
    }
    Socket socket = connected.get();
    var text = new StringBuilder();
    socket.onReady(
        () -> {
          for (byte[] segment; (segment = socket.read()) != null; ) {
            text.append(new String(segment, UTF_8));
          }
          if (socket.hasEnded()) {
            socket.close();
            response.complete(parse(text.toString()));
          }
        });
    socket.write(request.getBytes(UTF_8));
  }

  private static Response parse(String text) {
    String[] headAndBody = text.split("\r\n\r\n", 2);
    return headAndBody.length < 2
        ? Response.NONE
        : new Response(Integer.parseInt(text.split(" ", 3)[1]), headAndBody[1].strip());
  }
}
