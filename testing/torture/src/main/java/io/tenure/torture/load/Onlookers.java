package io.tenure.torture.load;

import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Request;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * An object that is only read at home, and only written from afar.
 *
 * <p>An owner that is cut off holds back any read that saw an unsaved write, so on a busy object it
 * falls silent at once, lease or no lease. Here no write reaches it, and only its lease stops it.
 */
record Onlookers(Caller caller, Subject subject, Edge home, Edge afar) {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int READ_INTERVAL_MILLIS = 200;
  private static final int LONGEST_WRITE_INTERVAL_MILLIS = 1500;

  void start(Crew crew, SplittableRandom random) {
    send(home, subject.write(random));
    crew.start(
        () -> {
          while (crew.rest(READ_INTERVAL_MILLIS)) {
            send(home, subject.read());
          }
        });
    crew.start(
        () -> {
          while (crew.rest(random.nextInt(LONGEST_WRITE_INTERVAL_MILLIS))) {
            send(afar, subject.write(random));
          }
        });
  }

  private void send(Edge edge, Request request) {
    subject.learn(caller.call(edge, request, Call.Purpose.LOAD, TIMEOUT));
  }
}
