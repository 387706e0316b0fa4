package io.tenure.admin;

import io.tenure.security.Reloading;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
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
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]*";

  /** Its message is for the operator. */
  static final class Failure extends Exception {
    /** The same request may succeed later. */
    final boolean isRetryable;

    Failure(String message) {
      this(message, false);
    }

    Failure(String message, boolean isRetryable) {
      super(message);
      this.isRetryable = isRetryable;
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

  private void readCredentials() throws Failure {
    try {
      token = credentials.token();
      client = credentials.newClient();
    } catch (IOException | GeneralSecurityException e) {
      throw new Failure(Reloading.reasonOf(e));
    }
  }

  String send(String verb, String path) throws Failure, InterruptedException {
    if (client == null) {
      readCredentials();
    }
    try {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(url.resolve("/v1/admin/" + path))
              .timeout(TIMEOUT)
              .method(verb, HttpRequest.BodyPublishers.noBody());
      token.ifPresent(bearer -> request.header("Authorization", "Bearer " + bearer));
      HttpResponse<String> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        JsonNode problem = JsonMapper.shared().readTree(response.body());
        throw new Failure(
            problem.required("detail").asString(), problem.path("retryable").asBoolean(false));
      }
      return response.body();
    } catch (SSLHandshakeException e) {
      throw new Failure(
          "cannot trust the certificate at %s (%s); give --ca".formatted(url, e.getMessage()));
    } catch (IOException | IllegalArgumentException | JacksonException e) {
      throw new Failure("no node answers at %s (%s); give --url".formatted(url, e));
    }
  }
}
