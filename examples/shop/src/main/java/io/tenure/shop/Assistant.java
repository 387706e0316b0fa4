package io.tenure.shop;

import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.Failure;
import io.tenure.api.ReadOnly;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An agent that streams a model's answer to its subscribers, and can be stopped. */
public final class Assistant extends DurableObject {
  public record Exchange(String question, String answer) {}

  /** Asks the model, which sends each piece of its answer as a line. */
  record AskModel(String question) implements Effect {
    @Override
    public Exchange run(Context context) throws IOException, InterruptedException {
      // After a failover or an error the effect starts again, and clients drop the earlier pieces.
      context.emit(Map.of("started", question));
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(context.config("model")))
              .POST(HttpRequest.BodyPublishers.ofString(question))
              .build();
      try (HttpClient http = HttpClient.newHttpClient()) {
        var response = http.send(request, HttpResponse.BodyHandlers.ofLines());
        // Closing the stream hangs up, so the model stops when the effect is cancelled.
        try (Stream<String> lines = response.body()) {
          if (response.statusCode() != 200) {
            throw new IOException("the model answered with status " + response.statusCode());
          }
          var answer = new StringBuilder();
          for (var pieces = lines.iterator(); pieces.hasNext(); ) {
            String piece = pieces.next();
            context.emit(Map.of("piece", piece));
            answer.append(piece);
          }
          return new Exchange(question, answer.toString());
        }
      }
    }
  }

  private final Cell<String> effectKey = cell("effectKey", "");
  private final DurableLog<Exchange> history = log("history", Exchange.class, 100);

  /** Begins an answer, and stops the one that is under way. */
  public void ask(String question) {
    stop();
    effectKey.set(startEffect(new AskModel(question)));
  }

  /** Returns whether an answer was under way. No piece of it follows this call. */
  public boolean stop() {
    return cancelEffect(effectKey.get());
  }

  @Override
  protected void onEffect(EffectResult result) {
    if (result.failure().isEmpty()) {
      history.append(result.value().as(Exchange.class));
    }
    // The end of an answer that was replaced must not look like the end of the new one.
    if (result.key().equals(effectKey.get())) {
      emit(Map.of("ended", result.failure().map(Failure::code).orElse("done")));
    }
  }

  @ReadOnly
  public List<Exchange> history() {
    return history.last(100);
  }
}
