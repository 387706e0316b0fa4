package io.tenure.edge.http;

import io.tenure.edge.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Holds a loop's small answers until the replies that came together have been read, and then sends
 * them. By the time that a write is durable, its connection has left the processor's cache.
 * Fetching many connections side by side takes little longer than fetching one.
 */
final class AnswerQueue {
  private static final int MOST_HELD = 32;

  private record Answer(HttpConnection connection, Result result) {}

  private final Executor loop;
  private List<Answer> held = new ArrayList<>();

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the reads out.
  private int seen;

  AnswerQueue(Executor loop) {
    this.loop = loop;
  }

  void add(HttpConnection connection, Result result) {
    held.add(new Answer(connection, result));
    if (held.size() == 1) {
      loop.execute(this::sendAll);
    } else if (held.size() == MOST_HELD) {
      sendAll();
    }
  }

  private void sendAll() {
    // Sending may begin the connection's next request, which may be answered at once.
    List<Answer> answers = held;
    held = new ArrayList<>();
    int sum = 0;
    for (Answer answer : answers) {
      sum += answer.connection().touch();
    }
    for (Answer answer : answers) {
      sum += answer.connection().touchChannel();
    }
    seen = sum;
    for (Answer answer : answers) {
      answer.connection().respond(Responses.of(answer.result()));
    }
  }
}
