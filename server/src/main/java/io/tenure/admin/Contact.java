package io.tenure.admin;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The node that a command talks to. */
final class Contact {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]*";

  /** Its message is for the operator. */
  static final class Failure extends Exception {
    Failure(String message) {
      super(message);
    }
  }

  @Option(
      names = "--url",
      paramLabel = "URL",
      defaultValue = "${env:TENURE_URL:-http://127.0.0.1:7400}",
      description = "Any node's HTTP address. Default: TENURE_URL, or http://127.0.0.1:7400.")
  private URI url;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  private HttpClient client;

  static Contact at(URI url) {
    var contact = new Contact();
    contact.url = url;
    return contact;
  }

  /** Returns the groups that had been waiting. */
  JsonNode vouch() throws Failure, InterruptedException {
    return JsonMapper.shared().readTree(send("POST", "vouch")).path("groups");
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

  private String send(String verb, String path) throws Failure, InterruptedException {
    if (client == null) {
      client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    }
    try {
      HttpRequest request =
          HttpRequest.newBuilder(url.resolve("/v1/admin/" + path))
              .timeout(TIMEOUT)
              .method(verb, HttpRequest.BodyPublishers.noBody())
              .build();
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new Failure(
            JsonMapper.shared().readTree(response.body()).required("detail").asString());
      }
      return response.body();
    } catch (IOException | IllegalArgumentException | JacksonException e) {
      throw new Failure("no node answers at %s (%s); give --url".formatted(url, e));
    }
  }
}
