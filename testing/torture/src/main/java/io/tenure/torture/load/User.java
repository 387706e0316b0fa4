package io.tenure.torture.load;

import io.tenure.testkit.Keys;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** The things that one client does to one object. Only that client's thread may use it. */
record User(Caller caller, Crew crew, List<Edge> edges, Subject subject, SplittableRandom random) {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);
  private static final int ATTEMPTS = 3;

  /** Half as long again as the key window of a torture run, so that some keys have expired. */
  private static final int LATEST_REPEAT_MILLIS = 60_000;

  void read(Edge edge) {
    Request read = random.nextInt(5) == 0 ? subject.read().byQuorum() : subject.read();
    send(edge, read, READ_TIMEOUT);
  }

  void write(Edge edge) {
    Request write = nextWrite();
    if (write.key() != null && random.nextInt(10) == 0) {
      repeatAfter(0, write);
    }
    followUp(send(edge, write, WRITE_TIMEOUT));
  }

  /** Opens a socket, sends a few bursts of calls without waiting for their answers, and leaves. */
  void visit() {
    // Far enough back, now and then, that the events are no longer kept.
    long behind = random.nextInt(random.nextInt(5) == 0 ? 2500 : 30);
    long after = random.nextBoolean() ? Session.FROM_NOW : Math.max(0, subject.lastSeq() - behind);
    Session session = caller.open(anyEdge(), subject.name(), after);
    for (int bursts = random.nextInt(2, 15); bursts > 0 && !session.isOver(); bursts--) {
      List<CompletableFuture<Call>> calls = new ArrayList<>();
      for (int count = random.nextInt(2, 7); count > 0 && !session.isOver(); count--) {
        calls.add(session.call(random.nextInt(4) == 0 ? subject.read() : nextWrite()));
      }
      for (CompletableFuture<Call> call : calls) {
        User other = another();
        crew.start(() -> other.followUp(call.join()));
      }
      // The next burst may well go out while this one is stuck in a failover.
      boolean carryOn = crew.rest(random.nextInt(100, 900));
      if (!carryOn || bursts == 1 || random.nextInt(3) == 0) {
        calls.forEach(CompletableFuture::join);
      }
      if (!carryOn) {
        break;
      }
    }
    session.leave(0);
  }

  private Request nextWrite() {
    Request write = subject.write(random);
    return switch (random.nextInt(4)) {
      case 0 -> write;
      case 1 -> write.withKey(Keys.opaque());
      default -> write.withKey(Keys.timed());
    };
  }

  /** Retries a keyed write through any edge: at once if it failed, and sometimes much later. */
  private void followUp(Call first) {
    subject.learn(first);
    if (first.request().key() == null) {
      return;
    }
    Call last = first;
    // A write that is left alone after a failure shows whether `applied: "no"` was true.
    int attempts = random.nextInt(4) == 0 ? 1 : ATTEMPTS;
    for (int i = 1; i < attempts && !last.answer().settled() && crew.rest(100); i++) {
      last = send(anyEdge(), first.request(), WRITE_TIMEOUT);
    }
    if (random.nextInt(last.answer().settled() ? 10 : 2) == 0) {
      repeatAfter(random.nextInt(LATEST_REPEAT_MILLIS), first.request());
    }
    if (last.answer().settled() && random.nextInt(20) == 0) {
      Request impostor = subject.impostor().withKey(first.request().key());
      sendAfter(random.nextInt(LATEST_REPEAT_MILLIS), impostor, Call.Purpose.KEY_REUSE);
    }
  }

  private void repeatAfter(int millis, Request write) {
    sendAfter(millis, write, Call.Purpose.LOAD);
  }

  private void sendAfter(int millis, Request write, Call.Purpose purpose) {
    Edge edge = anyEdge();
    crew.start(
        () -> {
          crew.rest(millis);
          caller.call(edge, write, purpose, WRITE_TIMEOUT);
        });
  }

  private Call send(Edge edge, Request request, Duration timeout) {
    Call call = caller.call(edge, request, Call.Purpose.LOAD, timeout);
    subject.learn(call);
    return call;
  }

  Edge anyEdge() {
    return edges.get(random.nextInt(edges.size()));
  }

  private User another() {
    return new User(caller, crew, edges, subject, random.split());
  }
}
