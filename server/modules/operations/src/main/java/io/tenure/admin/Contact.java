package io.tenure.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.security.Reloading;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLHandshakeException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The node that a command talks to. */
final class Contact {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]*";

  /** Its message is for the operator. */
  static final class Failure extends Exception {
    /** No node has answered. */
    static final int NO_ANSWER = 0;

    /** The request was not sent. */
    static final int NOT_SENT = -1;

    /** The HTTP status, or one of the two above. */
    final int status;

    Failure(String message) {
      this(message, NOT_SENT);
    }

    Failure(String message, int status) {
      super(message);
      this.status = status;
    }

    /** Whether the same request may succeed later, without an operator's help. */
    boolean isPassing() {
      return status == NO_ANSWER || status == 429 || status >= 500;
    }
  }

  @Option(
      names = "--url",
      paramLabel = "URL",
      defaultValue = "${env:TENURE_URL:-http://127.0.0.1:7400}",
      description = "A node's HTTP address. Default: TENURE_URL, or http://127.0.0.1:7400.")
  private URI url;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Mixin private AdminCredentials credentials;

  private HttpClient client;
  private Optional<String> token;

  static Contact at(URI url, AdminCredentials credentials) {
    var contact = new Contact();
    contact.url = url;
    contact.credentials = credentials;
    return contact;
  }

  /** Returns the groups that had been waiting. */
  JsonNode vouch(List<String> givenUp) throws Failure, InterruptedException {
    String names = URLEncoder.encode(String.join(",", givenUp), StandardCharsets.UTF_8);
    return JsonMapper.shared().readTree(send("POST", "vouch?give-up=" + names)).path("groups");
  }

  /** Returns the cluster's id if it exists, and nothing if its founding has been ordered. */
  Optional<String> init(boolean isForRestore) throws Failure, InterruptedException {
    return askForCluster("POST", isForRestore ? "init?for=restore" : "init");
  }

  Optional<String> clusterId() throws Failure, InterruptedException {
    return askForCluster("GET", "cluster");
  }

  private Optional<String> askForCluster(String verb, String path)
      throws Failure, InterruptedException {
    try {
      String json = send(verb, path);
      return JsonMapper.shared().readTree(json).optional("cluster").map(JsonNode::asString);
    } catch (Failure e) {
      if (e.status == HttpURLConnection.HTTP_NOT_FOUND) {
        throw new Failure(
            "the node at %s runs an earlier release than this command. Upgrade it, or use its own release's commands"
                .formatted(url));
      }
      throw e;
    } catch (JacksonException _) {
      throw new Failure("what answers at %s is no node; give --url".formatted(url));
    }
  }

  String statusJson() throws Failure, InterruptedException {
    return send("GET", "status");
  }

  Status status() throws Failure, InterruptedException {
    return parse(statusJson());
  }

  static Status parse(String statusJson) {
    return JsonMapper.shared().readValue(statusJson, Status.class);
  }

  /** The suffix follows the node's own path. */
  void change(String verb, String node, String suffix) throws Failure, InterruptedException {
    if (!node.matches(NAME)) {
      throw new Failure("name the node by its id, as ./tenure status shows it");
    }
    send(verb, "nodes/" + node + suffix);
  }

  /** The path of an object that is given as "type/name". */
  static String pathOf(String object) {
    String[] parts = object.split("/", 2);
    return "objects/" + escaped(parts[0]) + "/" + escaped(parts[1]);
  }

  /** Dots are escaped too, or the name ".." would lead to another path. */
  static String escaped(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20").replace(".", "%2E");
  }

  private synchronized void readCredentialsOnce() throws Failure {
    if (client != null) {
      return;
    }
    try {
      token = credentials.token();
      client = credentials.newClient();
    } catch (IOException | GeneralSecurityException e) {
      throw new Failure(Reloading.reasonOf(e));
    }
  }

  /**
   * For a request that is safe to repeat. A failover, or a coordinator that is busy, is waited for.
   */
  String sendUntilAnswered(String verb, String path, byte[] body)
      throws Failure, InterruptedException {
    long begunNanos = System.nanoTime();
    for (String said = ""; ; Thread.sleep(PAUSE)) {
      try {
        return send(verb, path, body);
      } catch (Failure e) {
        // A wrong address fails at once.
        boolean wasNeverThere =
            e.status == Failure.NO_ANSWER && System.nanoTime() - begunNanos < PAUSE.toNanos();
        if (!e.isPassing()
            || wasNeverThere
            || System.nanoTime() - begunNanos > PATIENCE.toNanos()) {
          throw e;
        } else if (!said.equals(e.getMessage())) {
          said = e.getMessage();
          System.err.println("Trying again: " + said);
        }
      }
    }
  }

  String send(String verb, String path) throws Failure, InterruptedException {
    return send(verb, path, new byte[0]);
  }

  String send(String verb, String path, byte[] body) throws Failure, InterruptedException {
    readCredentialsOnce();
    try {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(url.resolve("/v1/admin/" + path))
              // The node refuses the request if a proxy has changed its path, and so its object.
              .header("Tenure-Path", url.resolve("/v1/admin/" + path).getRawPath())
              .timeout(TIMEOUT)
              .method(verb, HttpRequest.BodyPublishers.ofByteArray(body));
      token.ifPresent(bearer -> request.header("Authorization", "Bearer " + bearer));
      HttpResponse<byte[]> response = StallWatch.send(client, request.build());
      String answer = new String(response.body(), UTF_8);
      if (response.statusCode() != 200) {
        throw new Failure(
            JsonMapper.shared().readTree(answer).required("detail").asString(),
            response.statusCode());
      }
      return answer;
    } catch (SSLHandshakeException e) {
      throw new Failure(
          "cannot trust the certificate at %s (%s); give --ca".formatted(url, e.getMessage()));
    } catch (IOException | IllegalArgumentException | JacksonException e) {
      throw new Failure(
          "no node answers at %s (%s); give --url".formatted(url, e), Failure.NO_ANSWER);
    }
  }
}
