package io.tenure.host.outbox;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.Cancellations;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.payload.StreamCalls.Sequel;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.RoomInstance;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.EffectSteps;
import io.tenure.runtime.outgoing.Effects;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.telemetry.ObjectLog;
import io.tenure.wire.OutboxItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Runs one object's effects, oldest first and several at a time. Nothing about a run is stored but
 * its {@linkplain RunSteps steps}: an effect stays in the outbox until its {@link Completion}, so
 * the next owner simply runs it again.
 */
final class EffectRunner {
  private static final int MOST_PER_OBJECT = 64;
  private static final int MOST_PER_LOOP = 10_000;
  private static final Duration TIME_LIMIT = Duration.ofMinutes(30);
  private static final Duration PAUSE_FOR_ROOM = Duration.ofSeconds(1);

  /**
   * An owner that is without its lease for less, as during an election, has probably not been
   * replaced. Its effects are not interrupted, but it starts none and saves nothing of theirs.
   */
  private static final Duration SUSPENSION_LIMIT = Duration.ofSeconds(5);

  /** For events that are not durable yet. An effect waits in {@code emit} when it is used up. */
  private static final int EVENT_BUDGET_BYTES = 1 << 20;

  private static final int EVENT_OVERHEAD_BYTES = 256;

  private static final Comparator<Pending> OLDEST_FIRST =
      Comparator.comparingLong(it -> it.item.getId().getNumber());

  private record Emitted(Pending by, ByteString json) {}

  private final OutboxDispatcher outbox;
  private final EffectResults results;

  /** For each stage, by their numbers. */
  private final TreeMap<Integer, PriorityQueue<Pending>> waiting = new TreeMap<>();

  private final List<Run> running = new ArrayList<>(0);
  private final Semaphore eventBudget = new Semaphore(EVENT_BUDGET_BYTES, /* fair= */ true);
  private List<Emitted> events = new ArrayList<>(0);

  /** By their numbers, the effects whose hook has yet to take effect. */
  private final Map<Long, Pending> unfinished = new HashMap<>(0);

  /** Those that were cancelled after they had been read, and before they were added. */
  private final Set<Long> cancelledEarly = new HashSet<>(0);

  private long leaseSeenNanos;

  EffectRunner(OutboxDispatcher outbox) {
    this.outbox = outbox;
    this.results = new EffectResults(outbox.messaging.effectResults);
    this.leaseSeenNanos = outbox.context.nanoTime();
  }

  /** The effect's row must be durable. */
  void add(OutboxItem item) {
    var pending = new Pending(item);
    unfinished.put(item.getId().getNumber(), pending);
    if (cancelledEarly.remove(item.getId().getNumber()) || item.getIsCancelled()) {
      pending.cancel();
    } else {
      pending.queue();
      startWaiting();
    }
  }

  /** A commit that cancels this item is being sent. */
  void cancel(long number) {
    if (unfinished.containsKey(number)) {
      unfinished.get(number).cancel();
    } else {
      cancelledEarly.add(number);
    }
  }

  /** The events that effects have emitted since this was last asked. */
  List<ByteString> takeEvents() {
    List<ByteString> taken = new ArrayList<>(events.size());
    for (Emitted event : events) {
      if (event.by.isCancelled) {
        eventBudget.release(costOf(event.json));
      } else {
        taken.add(event.json);
      }
    }
    events = new ArrayList<>(0);
    return taken;
  }

  void saved(List<ByteString> taken) {
    eventBudget.release(taken.stream().mapToInt(EffectRunner::costOf).sum());
  }

  private static int costOf(ByteString event) {
    return Math.min(event.size() + EVENT_OVERHEAD_BYTES, EVENT_BUDGET_BYTES);
  }

  void tick() {
    long nowNanos = outbox.context.nanoTime();
    leaseSeenNanos = outbox.isOwner() ? nowNanos : leaseSeenNanos;
    for (Run run : List.copyOf(running)) {
      if (nowNanos - leaseSeenNanos > SUSPENSION_LIMIT.toNanos()) {
        run.stop();
        run.pending.queue();
      } else if (nowNanos - run.progressNanos > TIME_LIMIT.toNanos()) {
        run.stop();
        String detail = "the effect ran for more than " + TIME_LIMIT.toMinutes() + " minutes";
        run.pending.report(new CallAnswer.Failed(CallAnswer.TIMEOUT, detail), 0);
      }
    }
    startWaiting();
  }

  void stopAll() {
    List.copyOf(running).forEach(Run::stop);
    results.close();
  }

  private void startWaiting() {
    while (running.size() < MOST_PER_OBJECT
        && outbox.messaging.runningEffects < MOST_PER_LOOP
        && outbox.isOwner()
        && outbox.mayRunCode()) {
      Optional<Pending> oldest =
          waiting.values().stream()
              .map(PriorityQueue::peek)
              .filter(it -> it != null && results.allowsStart(it.stage, !running.isEmpty()))
              .min(OLDEST_FIRST);
      if (oldest.isEmpty()) {
        return;
      }
      Pending next = waiting.get(oldest.get().stage).remove();
      if (!next.isCancelled) {
        new Run(next).start();
      }
    }
  }

  /** One effect, over all this owner's attempts at it. */
  private final class Pending {
    final OutboxItem item;
    final int stage;
    private final Backoff backoff =
        new Backoff(outbox.context, Duration.ofSeconds(1), Duration.ofMinutes(1));
    private int attempts;
    private int failuresOfHook;
    private boolean hasFailedInHook;
    boolean isCancelled;

    /** Null unless the effect has ended, and its hook is due. */
    private Completion completion;

    Pending(OutboxItem item) {
      this.item = item;
      this.stage = Math.clamp(item.getStage(), 0, OutboxAllowance.LAST_STAGE);
    }

    /** If the effect writes a response. */
    void withStream(Consumer<ResponseStream> action) {
      ResponseStream stream = outbox.streamOf(item);
      if (stream != null) {
        action.accept(stream);
      }
    }

    void queue() {
      withStream(ResponseStream::breakIfBegun);
      outbox.payloads.idle(item);
      waiting.computeIfAbsent(stage, _ -> new PriorityQueue<>(1, OLDEST_FIRST)).add(this);
    }

    void cancel() {
      isCancelled = true;
      running.stream().filter(run -> run.pending.equals(this)).toList().forEach(Run::stop);
      if (completion != null) {
        completion.replaceAnswer(Cancellations.ANSWER);
      } else {
        // The object is in the middle of a commit, and can take no turn.
        outbox.context.loop().execute(this::reportCancelled);
      }
    }

    private void reportCancelled() {
      if (!outbox.isClosed()) {
        report(Cancellations.ANSWER, 0);
        startWaiting();
      }
    }

    void ended(Outcome given) {
      // With a hook it could not end either, since that reads the same input.
      boolean mayWait = !item.getIsResent() || outbox.type().hasHook(ObjectType.EFFECT_HOOK);
      Outcome outcome =
          given instanceof Outcome.Unavailable why && !mayWait
              ? new Outcome.Failed(why.detail())
              : given;
      CallAnswer answer = Effects.answerOf(outcome);
      if (outcome instanceof Outcome.Unavailable
          || (answer instanceof CallAnswer.Failed && ++attempts < EffectRun.MAX_ATTEMPTS)) {
        runAgainWithRoomFor(0);
      } else {
        report(answer, EffectResults.bytesOf(outcome));
      }
    }

    void runAgainWithRoomFor(int resultBytes) {
      withStream(ResponseStream::breakIfBegun);
      outbox.payloads.idle(item);
      backoff.pauseBefore(() -> queueOnceThereIsRoomFor(resultBytes));
    }

    /**
     * Waiting for room is no failure. So an effect whose hook has never failed looks often, and
     * gets the room that comes free before those whose hooks would keep it.
     */
    private void queueOnceThereIsRoomFor(int resultBytes) {
      if (outbox.isClosed() || isCancelled) {
        return;
      } else if (results.hostHasRoomFor(resultBytes)) {
        queue();
        startWaiting();
      } else if (hasFailedInHook) {
        runAgainWithRoomFor(resultBytes);
      } else {
        outbox
            .context
            .loop()
            .after(PAUSE_FOR_ROOM.toNanos(), () -> queueOnceThereIsRoomFor(resultBytes));
      }
    }

    /** Its events go first. */
    void report(CallAnswer answer, int resultBytes) {
      if (!(answer instanceof CallAnswer.Returned)) {
        withStream(stream -> stream.finish(Sequel.BREAK));
      }
      results.add(stage, resultBytes);
      completion = new Completion(outbox, item, answer, _ -> {});
      outbox.afterBookkeeping(
          () -> completion.run(() -> reported(resultBytes), () -> keepsResult(resultBytes)));
    }

    private void reported(int resultBytes) {
      withStream(stream -> stream.finish(isCancelled ? Sequel.BREAK : Sequel.END));
      results.add(stage, -resultBytes);
      outbox.forget(item);
      unfinished.remove(item.getId().getNumber());
      startWaiting();
    }

    private boolean keepsResult(int resultBytes) {
      if (++failuresOfHook == EffectRun.MAX_ATTEMPTS) {
        // The hook is tried without end, and the response's reader cannot wait for that.
        withStream(stream -> stream.finish(Sequel.BREAK));
      }
      if (isCancelled || !results.isWorthDropping(resultBytes)) {
        return true;
      }
      hasFailedInHook = true;
      completion = null;
      results.add(stage, -resultBytes);
      runAgainWithRoomFor(resultBytes);
      return false;
    }
  }

  /** One attempt, on a thread of its own. */
  private final class Run implements EffectRun.Progress {
    final Pending pending;

    /** When it started, or last saved a step. */
    long progressNanos = outbox.context.nanoTime();

    private final boolean isInYjsRoom = outbox.type().isYjsRoom();
    private volatile boolean isOver;

    /** Null until the effect has its first step. */
    private volatile RunSteps steps;

    private Runnable interrupt = () -> {};

    Run(Pending pending) {
      this.pending = pending;
    }

    void start() {
      running.add(this);
      outbox.payloads.withAll(List.of(pending.item), this::startThread);
    }

    private void startThread() {
      OutboxItem item = pending.item;
      if (isOver) {
        outbox.payloads.idle(item);
        return;
      }

      var effect =
          new Outgoing.Effect(item.getEffectKey(), item.getEffectClass(), outbox.payloads.of(item));
      outbox.messaging.runningEffects++;
      outbox.messaging.effectRuns.increment();
      ObjectType type = outbox.type();
      var run = new EffectRun(outbox.object(), effect, outbox.epoch(), this);
      interrupt =
          outbox.messaging.effectThreads.start(
              () -> {
                // The process may have been frozen since the check on the loop.
                Outcome outcome;
                try (var _ = ObjectLog.enter(run.object(), run.effect().className())) {
                  outcome =
                      mayStart()
                          ? outbox.messaging.gate.run(
                              CodeGate.Kind.EFFECT,
                              run.object(),
                              effect.className(),
                              () -> type.runEffect(run))
                          : null;
                }
                int bytes = EffectResults.bytesOf(outcome);
                if (results.tryReserve(bytes)) {
                  outbox.context.loop().execute(() -> ended(outcome, bytes));
                } else {
                  outbox.context.loop().execute(() -> dropped(bytes));
                }
              });
    }

    private void markOver() {
      isOver = true;
      running.remove(this);
      if (steps != null) {
        steps.stop();
      }
    }

    void stop() {
      markOver();
      outbox.payloads.idle(pending.item);
      interrupt.run();
    }

    @Override
    public boolean isStopped() {
      return isOver;
    }

    @Override
    public boolean mayStart() {
      return !isOver && outbox.hasLease() && !outbox.hasPromisedToCancel();
    }

    /** Runs on the effect's thread. */
    @Override
    public void emit(ByteString json) throws InterruptedException {
      if (isOver) {
        throw new InterruptedException("this run of the effect is over");
      } else if (isInYjsRoom) {
        throw RoomInstance.refusalToEmit();
      }
      eventBudget.acquire(costOf(json));
      outbox.context.loop().execute(() -> emitted(json));
    }

    @Override
    public CompletableFuture<Boolean> write(ByteString bytes) {
      var answer = new CompletableFuture<Boolean>();
      outbox.context.loop().execute(() -> written(bytes, answer));
      return answer;
    }

    @Override
    public void startsAgain() {
      outbox.context.loop().execute(() -> pending.withStream(ResponseStream::breakIfBegun));
    }

    private void written(ByteString bytes, CompletableFuture<Boolean> answer) {
      ResponseStream stream = outbox.streamOf(pending.item);
      if (isOver) {
        answer.cancel(false);
      } else if (stream == null) {
        answer.complete(false);
      } else {
        stream.write(bytes, answer);
      }
    }

    @Override
    public synchronized EffectSteps steps() {
      if (steps == null) {
        steps = new RunSteps(outbox, pending.item.getId().getNumber(), this::stepSaved);
        if (isOver) {
          outbox.context.loop().execute(steps::stop);
        }
      }
      return steps;
    }

    /** The limits on time and on attempts hold between two steps. */
    private void stepSaved() {
      progressNanos = outbox.context.nanoTime();
      pending.attempts = 0;
      pending.backoff.reset();
    }

    private void emitted(ByteString json) {
      if (isOver) {
        eventBudget.release(costOf(json));
      } else {
        events.add(new Emitted(pending, json));
        outbox.requestBookkeeping();
      }
    }

    /** The outcome is null if the code never started. */
    private void ended(Outcome outcome, int resultBytes) {
      results.endReservation(resultBytes);
      threadEnded(outcome == null ? pending::queue : () -> pending.ended(outcome));
    }

    private void dropped(int resultBytes) {
      threadEnded(() -> pending.runAgainWithRoomFor(resultBytes));
    }

    private void threadEnded(Runnable unlessStopped) {
      outbox.messaging.runningEffects--;
      if (!isOver) {
        markOver();
        unlessStopped.run();
        startWaiting();
      }
    }
  }
}
