package io.tenure.code.command;

import com.google.protobuf.ByteString;
import io.tenure.admin.AdminCredentials;
import io.tenure.admin.StallWatch;
import io.tenure.code.CodeRefused;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.SSLHandshakeException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends the steps of a deploy to an edge. All of them may be repeated, so it retries until its time
 * is up.
 */
public final class EdgeClient implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** The edge has not said in time what became of a step. */
  public static final class NoAnswer extends RuntimeException {
    NoAnswer(String why) {
      super(why);
    }
  }

  private final URI url;
  private final HttpClient http;
  private final Optional<String> token;
  private final long deadlineNanos;
  private volatile boolean hasBeenAnswered;

  public EdgeClient(URI url, AdminCredentials credentials, Duration patience)
      throws IOException, GeneralSecurityException {
    this.url = url;
    this.token = credentials.token();
    this.http = credentials.newClient();
    this.deadlineNanos = System.nanoTime() + patience.toNanos();
  }

  /** Throws {@link CodeRefused} if the answer is no, and {@link NoAnswer} if there is none. */
  ByteString send(String step, ByteString body) {
    while (true) {
      try {
        HttpResponse<byte[]> response = StallWatch.send(http, requestOf(step, body));
        hasBeenAnswered = true;
        int status = response.statusCode();
        if (status == 200) {
          return ByteString.copyFrom(response.body());
        } else if (status != 429 && status < 500) {
          throw new CodeRefused(reasonIn(response));
        }
        pauseFor(reasonIn(response));
      } catch (SSLHandshakeException e) {
        throw new NoAnswer(
            "cannot trust the certificate at %s (%s); give --ca".formatted(url, e.getMessage()));
      } catch (IOException | IllegalArgumentException e) {
        String why = "no edge answers at %s (%s); give --url".formatted(url, e);
        if (!hasBeenAnswered) {
          throw new NoAnswer(why);
        }
        pauseFor(why);
      } catch (InterruptedException _) {
        throw interrupted();
      }
    }
  }

  /** Waits a moment before the next attempt, or gives up with this reason. */
  void pauseFor(String obstacle) {
    if (System.nanoTime() + 2 * PAUSE.toNanos() - deadlineNanos > 0) {
      throw new NoAnswer("the time is up, and " + obstacle);
    }
    try {
      Thread.sleep(PAUSE);
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  private static NoAnswer interrupted() {
    Thread.currentThread().interrupt();
    return new NoAnswer("interrupted");
  }

  private HttpRequest requestOf(String step, ByteString body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url.resolve("/v1/admin/deploy/" + step))
            // An edge names its obstacle within ten seconds, which is worth waiting for.
            .timeout(
                Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime())).plusSeconds(10))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()));
    token.ifPresent(bearer -> request.header("Authorization", "Bearer " + bearer));
    return request.build();
  }

  private String reasonIn(HttpResponse<byte[]> response) {
    String detail;
    try {
      detail = JsonMapper.shared().readTree(response.body()).required("detail").asString();
    } catch (JacksonException | IllegalArgumentException _) {
      return "what answers at %s with status %d is no edge; give --url"
          .formatted(url, response.statusCode());
    }
    if (response.statusCode() == 404) {
      return "deploys need the --url of an edge (%s)".formatted(detail);
    }
    return response.headers().firstValue("Tenure-Owner").map(host -> host + ": ").orElse("")
        + detail;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
