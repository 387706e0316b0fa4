package io.tenure.bench.drive;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Asks the cluster, in a way that activates nothing, whether it has let the dormant objects go. */
final class Dormancy implements AutoCloseable {
  // Those that were made last are released last, over several seconds and in no order.
  private static final int SAMPLE = 200;

  private final Plan plan;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private int next;

  Dormancy(Plan plan) {
    this.plan = plan;
    this.next =
        Math.max(plan.workload().census().active(), plan.workload().census().named() - SAMPLE);
  }

  boolean isReached() throws InterruptedException {
    int end = plan.workload().census().named();
    while (next < end && isReleased(next)) {
      next++;
    }
    return next == end;
  }

  private boolean isReleased(int object) throws InterruptedException {
    URI edge = plan.edges().get(plan.population().client(object, 1)).getFirst();
    String path = "/v1/admin/objects/" + plan.population().path(object);
    HttpRequest request =
        Credentials.current()
            .authorize(HttpRequest.newBuilder(edge.resolve(path)), path)
            .timeout(Duration.ofSeconds(5))
            .build();
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200
          && !JsonMapper.shared().readTree(response.body()).hasNonNull("owner");
    } catch (IOException | JacksonException e) {
      // The wait has a limit, and the epochs in the answers have the last word.
      return false;
    }
  }

  @Override
  public void close() {
    http.close();
  }
}
