package io.tenure.host.outbox;

import com.google.protobuf.ByteString;
import io.tenure.host.calls.EarlierAttempts;
import io.tenure.host.turn.Cancellations;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.outgoing.Report;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The turn that tells an object how an effect ended, or that a message was not applied. The same
 * turn takes the item out of the outbox, so the hook takes effect exactly once. It is tried until
 * it succeeds. If the object has no such hook, the turn keeps a failed item as a dead letter.
 */
final class Completion implements TurnPlan {
  private static final Logger log = LoggerFactory.getLogger(Completion.class);

  private final OutboxDispatcher outbox;
  private final OutboxItem item;
  private final Consumer<OutboxRows> otherWrites;
  private final Backoff backoff;
  private CallAnswer answer;
  private int savedSteps;

  /** Null except during an attempt. */
  private Report report;

  Completion(
      OutboxDispatcher outbox,
      OutboxItem item,
      CallAnswer answer,
      Consumer<OutboxRows> otherWrites) {
    this.outbox = outbox;
    this.item = item;
    this.answer = answer;
    this.otherWrites = otherWrites;
    this.backoff = new Backoff(outbox.context, Duration.ofSeconds(1), Duration.ofMinutes(1));
  }

  private String hook() {
    return isEffect() ? ObjectType.EFFECT_HOOK : ObjectType.UNDELIVERED_HOOK;
  }

  /** Calls {@code then} once the turn is durable, unless the activation has ended. */
  void run(Runnable then) {
    run(then, () -> true);
  }

  /** After each failure it asks whether to try again. If not, nothing more happens. */
  void run(Runnable then, BooleanSupplier triesAgain) {
    outbox.payloads.withAll(List.of(item), () -> attempt(then, triesAgain));
  }

  /** For a hook that has yet to take effect. It must not be running. */
  void replaceAnswer(CallAnswer other) {
    answer = other;
    report = report == null ? null : new Report(report.item(), answer);
  }

  private void prepareReport() {
    ByteString json = outbox.payloads.of(item);
    Outgoing made =
        isEffect()
            ? new Outgoing.Effect(item.getEffectKey(), item.getEffectClass(), json)
            : new Outgoing.Message(
                item.getReceiver(), item.getMethod(), json, !item.getIsUnchecked());
    report = new Report(made, answer);
  }

  private void attempt(Runnable then, BooleanSupplier triesAgain) {
    prepareReport();
    outbox.enqueue(
        hook(),
        this,
        reply -> {
          report = null;
          outbox.payloads.idle(item);
          if (reply.getStatus() == Status.OK) {
            then.run();
          } else if (triesAgain.getAsBoolean()) {
            backoff.pauseBefore(() -> run(then, triesAgain));
          }
        });
  }

  @Override
  public Reply.Builder prepare(Turn turn) {
    // An effect's second run may end otherwise, but the hook has already passed on the first's.
    EarlierAttempts.inputOfHook(turn, callKey()).ifPresent(this::replaceAnswer);
    // This loads the head, which the removal will need.
    var _ = new OutboxRows(turn).head();
    savedSteps = isEffect() ? stepsIn(turn).count() : 0;
    ObjectType type = outbox.type();
    if (isEffect()
        ? type.hasHook(ObjectType.EFFECT_HOOK)
        : type.hasHook(ObjectType.UNDELIVERED_HOOK)) {
      return null;
    }
    if (item.getExpectsHook()) {
      log.warn(
          "{} waits for a jar that has its {} hook",
          OutboxDispatcher.printable(outbox.object()),
          isEffect() ? "onEffect" : "onUndelivered");
      return Reply.newBuilder().setStatus(Status.POSTPONED);
    }
    if (!(answer instanceof CallAnswer.Returned)
        && !answer.equals(Cancellations.ANSWER)
        && !outbox.deadLetters.keep(turn, itemWithPayload(), answer)) {
      return Reply.newBuilder().setStatus(Status.POSTPONED);
    }
    remove(turn);
    return Reply.newBuilder().setStatus(Status.OK);
  }

  @Override
  public void record(Turn turn, Outcome outcome, Reply.Builder reply) {
    if (outcome instanceof Outcome.Returned) {
      remove(turn);
    }
  }

  @Override
  public void heldBack() {
    backoff.reset();
  }

  @Override
  public Arguments arguments() {
    return new Arguments(report);
  }

  @Override
  public OutboxAllowance outboxAllowance() {
    return OutboxAllowance.forHookOf(item);
  }

  @Override
  public String callKey() {
    return "completion %s %s".formatted(item.getId().getEpoch(), item.getId().getNumber());
  }

  @Override
  public boolean hasChainedKeys() {
    return item.getHasChainedKeys();
  }

  @Override
  public boolean hasNewIds(boolean ifUndecided) {
    return item.getHasNewIds();
  }

  @Override
  public boolean hasNamedKeys() {
    return item.getHasNamedKeys();
  }

  private boolean isEffect() {
    return item.getReceiver().isEmpty();
  }

  private void remove(Turn turn) {
    var rows = new OutboxRows(turn);
    rows.remove(List.of(item));
    stepsIn(turn).deleteFirst(savedSteps);
    otherWrites.accept(rows);
  }

  private StepRows stepsIn(Turn turn) {
    return new StepRows(turn, item.getId().getNumber());
  }

  private OutboxItem itemWithPayload() {
    return item.toBuilder().clearPayloadBytes().setJson(report.item().json()).build();
  }
}
