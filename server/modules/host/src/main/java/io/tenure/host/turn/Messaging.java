package io.tenure.host.turn;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.flow.Limiter;
import io.tenure.host.code.CodeSource;
import io.tenure.host.state.MemoryBudget;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.Failures;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.outgoing.EffectThreads;
import io.tenure.wire.CallRouter;
import io.tenure.wire.ObjectNames;
import java.util.function.LongSupplier;

/** What all objects on one of a host's loops share for their messages, calls and effects. */
public final class Messaging {
  public final CallRouter router;
  public final EffectThreads effectThreads;
  public final ShardClocks shardClocks;
  public final AgeClock ageClock;
  public final HeardTime time = new HeardTime();

  public final ReceiverLines receiverLines;
  public final CallingTurns callingTurns;

  /** For the results of effects that wait for their hook. */
  public final Limiter effectResults;

  /** They are apart, because an effect may use its payload for half an hour. */
  public final PayloadBudget messagePayloads;

  public final PayloadBudget effectPayloads;

  /** Logs the messages that wait because this host's jar lacks their type or method. */
  public final Failures misfits;

  /** Logs the independent calls that were refused, or whose failure stands. */
  public final Failures refusedCalls;

  public final Counter delivered;
  public final Counter undelivered;
  public final Counter duplicates;
  public final Counter gaps;
  public final Counter calls;
  public final Counter cycles;
  public final Counter transactions;
  public final Counter conflicts;
  public final Counter inquiries;
  public final Counter lockTimeouts;
  public final Counter effectRuns;

  /** It is set before the host takes calls. */
  public CodeGate gate = CodeGate.OPEN;

  /** The effects whose threads have not ended. */
  public int runningEffects;

  /** The messages and effects that this loop's objects have yet to finish. */
  public int pendingItems;

  /** What those take in memory, apart from their payloads. */
  public long pendingItemBytes;

  /** An activation stays on one loop, so this orders its calls, attempts and steps. */
  public long lastCallNumber;

  private final LongSupplier objectBytes;
  private final CodeSource code;

  public Messaging(
      Context context,
      CodeSource code,
      CallRouter router,
      EffectThreads effectThreads,
      MemoryBudget memory) {
    this.effectResults = memory.buffers().effectResults().newLimiter();
    this.code = code;
    this.objectBytes = memory.limitBytes();
    this.messagePayloads = new PayloadBudget(context.loop(), () -> objectBytes.getAsLong() / 4);
    this.effectPayloads = new PayloadBudget(context.loop(), () -> objectBytes.getAsLong() / 4);
    this.router = time.carriedBy(router);
    this.effectThreads = effectThreads;
    this.shardClocks = new ShardClocks(context.loop());
    this.receiverLines = new ReceiverLines(context.loop());
    this.callingTurns = new CallingTurns(memory.buffers().answers());
    this.ageClock = new AgeClock(context.loop());
    this.misfits = new Failures("a message", context::nanoTime);
    this.refusedCalls = new Failures("a turn", context::nanoTime);
    MeterRegistry meters = context.meters();
    delivered = meters.counter("tenure.host.messages.delivered");
    undelivered = meters.counter("tenure.host.messages.undelivered");
    duplicates = meters.counter("tenure.host.messages.duplicates");
    gaps = meters.counter("tenure.host.message.gaps");
    calls = meters.counter("tenure.host.object.calls");
    cycles = meters.counter("tenure.host.object.call.cycles");
    transactions = meters.counter("tenure.host.transactions");
    conflicts = meters.counter("tenure.host.transaction.conflicts");
    inquiries = meters.counter("tenure.host.transaction.inquiries");
    lockTimeouts = meters.counter("tenure.host.transaction.lock.timeouts");
    effectRuns = meters.counter("tenure.host.effect.runs");
    Gauge.builder("tenure.host.effects.running", () -> runningEffects).register(meters);
    Gauge.builder("tenure.host.outbox.items", () -> pendingItems).register(meters);
  }

  /** With the payloads, outboxes take seven eighths of the memory for objects at most. */
  public boolean hasRoomForItems() {
    return pendingItemBytes < objectBytes.getAsLong() / 4;
  }

  /** The type that the host's present code has for this "type/name". */
  public ObjectType typeOf(String object) {
    return code.present().typeOf(ObjectNames.typeOf(object), object);
  }
}
