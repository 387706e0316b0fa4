package io.tenure.host;

import io.tenure.flow.FairQueue;
import io.tenure.flow.MethodBuckets;
import io.tenure.flow.OverloadDetector;
import io.tenure.host.object.Request;
import io.tenure.host.reply.Replies;
import io.tenure.loop.Loop;
import io.tenure.wire.Call;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Where calls wait while a host's loop is late, before any work is done for them. There is a line
 * for each method's new work and one for its recovery, and the lines are served round robin.
 *
 * <p>In the mailbox all would wait behind the largest crowd, and so would the answers that calls in
 * progress need from storage. Putting a call here takes little time, so the mailbox stays short.
 */
final class FairIntake {
  /** Refusing a cheap call costs nearly as much as serving it, so it is the last resort. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(7).toNanos();

  /** A quarter of what the mailbox takes in one pass of the loop. */
  private static final int CALLS_PER_PASS = 64;

  /** If other work makes the passes long, up to four times as many calls go in each. */
  private static final long NANOS_PER_CALL = Duration.ofMillis(1).toNanos();

  private record Key(boolean isLimited, int methodBucket) {}

  /** Messages between objects should stay in their order, whatever their methods. */
  private static final Key FROM_OBJECTS = new Key(false, -1);

  /** A turn waits for each of these, and keeps its own object and its locks meanwhile. */
  private static final Key FROM_TURNS = new Key(false, -2);

  private record Waiting(Key line, Request request, long sinceNanos) {}

  private final Loop loop;
  private final OverloadDetector overload;
  private final Consumer<Request> start;

  private final FairQueue<Key, Waiting> lines = new FairQueue<>();

  private boolean isPassDue;

  FairIntake(Loop loop, OverloadDetector overload, Consumer<Request> start) {
    this.loop = loop;
    this.overload = overload;
    this.start = start;
  }

  boolean isEmpty() {
    return lines.isEmpty();
  }

  void add(Request request) {
    Call call = request.call;
    Key key =
        call.hasOrigin()
            ? (call.getOrigin().hasAge() ? FROM_TURNS : FROM_OBJECTS)
            : new Key(
                LoadShares.isLimited(request),
                MethodBuckets.of(call.getObject(), call.getMethod()));
    lines.add(key, new Waiting(key, request, loop.nanoTime()));
    askForPass();
  }

  /** The longest wait among the calls that edges limit, or among the rest. */
  long delayNanos(boolean ofLimited) {
    long nowNanos = loop.nanoTime();
    return lines
        .fronts()
        .filter(line -> line.getKey().isLimited() == ofLimited)
        .mapToLong(line -> nowNanos - line.getValue().sinceNanos())
        .max()
        .orElse(0);
  }

  private void askForPass() {
    if (!isPassDue && !lines.isEmpty()) {
      isPassDue = true;
      long askedNanos = loop.nanoTime();
      loop.execute(() -> startSome(loop.nanoTime() - askedNanos));
    }
  }

  private void startSome(long passNanos) {
    isPassDue = false;
    int calls = Math.clamp(passNanos / NANOS_PER_CALL, CALLS_PER_PASS, 4 * CALLS_PER_PASS);
    for (int i = 0; i < calls && !lines.isEmpty(); i++) {
      startOne();
    }
    askForPass();
  }

  /** Refusing a call takes no turn from its line. */
  private void startOne() {
    long nowNanos = loop.nanoTime();
    Key line = lines.peek().line();
    while (lines.lengthOf(line) > 0) {
      Waiting next = lines.peek();
      Request request = next.request();
      if (overload.isOverloaded() && nowNanos - next.sinceNanos() > LONGEST_WAIT_NANOS) {
        lines.remove(line, next);
        request.reply(Replies.error(Status.OVERLOADED, HostAdmission.TOO_MANY_CALLS));
      } else if (request.isExpired(nowNanos)) {
        lines.remove(line, next);
        request.reply(Replies.expired());
      } else {
        start.accept(lines.take().request());
        return;
      }
    }
  }
}
