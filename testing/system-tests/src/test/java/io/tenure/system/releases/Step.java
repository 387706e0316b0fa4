package io.tenure.system.releases;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.io.UncheckedIOException;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** One request, and the answers that are right for it. */
public record Step(When when, Call call, List<Answer> answers) {
  /**
   * In place of an HTTP verb: read a socket's feed, as far as the event whose number is the body.
   */
  public static final String EVENTS = "EVENTS";

  /** In place of an HTTP verb: download a Yjs document. */
  public static final String YJS = "YJS";

  public enum When {
    /** The first final answer must be right, also after a restart. */
    ALWAYS,
    /** Likewise, but later steps change the answer, so this is left out after a restart. */
    AT_FIRST,
    /** The answer must come right, and must then be right at once after a restart. */
    SOON,
    /** Likewise, but only once the code has given its independent call a name. */
    ONCE_NAMED
  }

  Step onceNamed() {
    return when == When.ONCE_NAMED ? new Step(When.SOON, call, answers) : this;
  }

  /** Repeats the request, as a client should, until its answer is final or right. */
  public Answer ask(ThreeNodes cluster) {
    Client edge = cluster.edgeFor(call);
    return switch (call.verb()) {
      case EVENTS -> new Answer(200, feed(edge, call));
      case YJS -> new Answer(200, YjsRoom.summary(edge, call.path()));
      default ->
          answerIn(
              Patience.await("a final answer")
                  .ignoreException(UncheckedIOException.class)
                  .until(
                      () -> edge.send(call),
                      reply -> !reply.isRetryable() || isRight(answerIn(reply))));
    };
  }

  private static Answer answerIn(Reply reply) {
    return new Answer(reply.status(), reply.json());
  }

  private static JsonNode feed(Client edge, Call call) {
    var frames = JsonNodeFactory.instance.arrayNode();
    try (Socket socket = edge.openAt(call.path())) {
      JsonNode frame = socket.nextInFeed();
      while (frame.path("seq").asLong() < Long.parseLong(call.body())) {
        frame = socket.nextInFeed();
        frames.add(frame);
      }
    }
    return frames;
  }

  /** An object's result must be exact. What Tenure itself says may gain members. */
  public boolean isRight(Answer actual) {
    boolean isResult =
        actual.status() == 200 && !call.verb().equals(EVENTS) && !call.path().contains("/admin/");
    return answers.stream()
        .anyMatch(each -> isResult ? each.equals(actual) : each.isPartOf(actual));
  }
}
