package io.tenure.node;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "vouch",
    description = {
      "Gives your word that a restarted store's disk is the one that it last wrote to.",
      "A restarted replica waits to hear from both of its peers. Use this when one of them is gone"
          + " for good. If the disk is in fact old or empty, acknowledged writes can be lost."
    })
final class VouchCommand implements Callable<Integer> {
  @Option(
      names = "--node",
      required = true,
      paramLabel = "URL",
      description = "The waiting store's HTTP address, like http://127.0.0.1:7401.")
  private URI node;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Override
  public Integer call() throws InterruptedException {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(node.resolve("/v1/admin/vouch"))
              .timeout(Duration.ofSeconds(10))
              .POST(HttpRequest.BodyPublishers.noBody())
              .build();
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new IOException("it answered " + response.statusCode() + " " + response.body());
      }
      JsonNode groups = new JsonMapper().readTree(response.body()).path("groups");
      System.out.println(
          groups.isEmpty()
              ? "No replica on that node was waiting, so nothing has changed."
              : "These groups now go on without their silent peers: " + groups);
      return 0;
    } catch (IOException | IllegalArgumentException e) {
      System.err.println("tenure vouch: no luck with " + node + ": " + e);
      return 1;
    }
  }
}
