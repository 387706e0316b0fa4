package io.tenure.host.calls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.host.commit.OutputGate;
import io.tenure.wire.Call;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.Signal;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Sends one call from an object to another until it is answered, its time is up, or the sender's
 * activation has ended.
 *
 * <p>A call is output like any other. It leaves only once all that the sender has committed is
 * durable, and only while the tenancy is valid and no backup holds messages back.
 */
final class Exchange implements OutputGate.Output {
  static final long NO_TIMEOUT = Long.MAX_VALUE / 2;

  private static final long CHECK_NANOS = Duration.ofMillis(100).toNanos();
  private static final long LONGEST_ATTEMPT_MILLIS = 10_000;

  /** After so many checks it resends only at every so many, to spare a receiver in trouble. */
  private static final int EAGER_CHECKS = 4;

  private final CallingObject sender;
  private final Context context;
  private final Call.Builder call;
  private final long untilNanos;
  private final Predicate<Reply> isAnswer;

  /** Null once the exchange has ended. */
  private Consumer<Reply> then;

  private boolean needsAttempt;
  private int checks;
  private ByteString lastTrouble = ByteString.EMPTY;

  /**
   * If the time runs out, {@code then} gets the status {@code EXPIRED}, with the text of the last
   * reply that was no answer.
   */
  Exchange(
      CallingObject sender,
      Call.Builder call,
      long timeoutNanos,
      Predicate<Reply> isAnswer,
      Consumer<Reply> then) {
    this.sender = sender;
    this.context = sender.tenancy().context();
    this.call = call;
    this.untilNanos = context.nanoTime() + timeoutNanos;
    this.isAnswer = isAnswer;
    this.then = then;
  }

  static Call.Builder signal(
      CallingObject sender, String receiver, String method, Signal.Builder signal) {
    return Call.newBuilder()
        .setObject(receiver)
        .setMethod(method)
        .setOrigin(ObjectOrigin.newBuilder().setObject(sender.object()).setSignal(signal));
  }

  static boolean isOk(Reply reply) {
    return reply.getStatus() == Status.OK;
  }

  void start() {
    scheduleCheck();
    sender.onceDurable(this);
  }

  void cancel() {
    then = null;
  }

  @Override
  public int bytes() {
    return call.getArguments().size();
  }

  @Override
  public void send() {
    needsAttempt = false;
    if (isOpen()) {
      call.setTimeLeftMillis(
          (int) Math.clamp(NANOSECONDS.toMillis(leftNanos()), 1, LONGEST_ATTEMPT_MILLIS));
      sender.tenancy().messaging().router.route(call.build(), this::maySend, this::replied);
    }
  }

  @Override
  public void abandon() {}

  private boolean isOpen() {
    return then != null && !sender.isClosed();
  }

  private boolean maySend() {
    return isOpen() && sender.tenancy().isValid() && !sender.tenancy().holdsMessages();
  }

  private long leftNanos() {
    return Math.max(0, untilNanos - context.nanoTime());
  }

  private void replied(Reply reply) {
    if (isAnswer.test(reply)) {
      end(reply);
    } else {
      boolean saysMore = lastTrouble.isEmpty() || reply.getStatus() != Status.INTERRUPTED;
      lastTrouble = saysMore ? reply.getValue() : lastTrouble;
      needsAttempt = true;
    }
  }

  private void scheduleCheck() {
    context.loop().after(Math.min(CHECK_NANOS, leftNanos()), this::check);
  }

  private void check() {
    if (leftNanos() < MILLISECONDS.toNanos(1)) {
      end(Reply.newBuilder().setStatus(Status.EXPIRED).setValue(lastTrouble).build());
    } else if (isOpen()) {
      checks++;
      if (needsAttempt && (checks <= EAGER_CHECKS || checks % EAGER_CHECKS == 0)) {
        send();
      }
      scheduleCheck();
    }
  }

  private void end(Reply reply) {
    if (isOpen()) {
      Consumer<Reply> waiting = then;
      then = null;
      waiting.accept(reply);
    }
  }
}
