package io.tenure.bench.room;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.scenario.WrongAnswers;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The listeners of one event loop. An event is parsed and checked for the first of them that gets
 * it. For the others it is enough that they get the same bytes.
 */
final class Gallery {
  record Event(
      ByteBuf frame, long dueNanos, List<Long> floorNanos, int phase, Hearing.Phase waits) {}

  final Order order;
  final Script script;
  final EventLoop loop;
  final WrongAnswers wrong;
  final Hearing hearing;
  final RandomGenerator random;

  private final Event[] eventBySeq;
  private final List<Listener> listeners = new ArrayList<>();

  Gallery(Order order, Script script, EventLoop loop, WrongAnswers wrong, SplittableRandom random) {
    this.order = order;
    this.script = script;
    this.loop = loop;
    this.wrong = wrong;
    this.random = random;
    hearing = new Hearing(script.settings);
    eventBySeq = new Event[script.lastOrdinal + 2];
  }

  void seat(int number, int edgeTurn) {
    Listener listener = new Listener(this, number, edgeTurn);
    listeners.add(listener);
    loop.schedule(
        listener::connect, script.joinDueNanos(number) - nowNanos(), TimeUnit.NANOSECONDS);
  }

  long nowNanos() {
    return System.nanoTime();
  }

  /** The event {@code seq}, if this frame is known to be it; otherwise null. */
  Event recognise(int seq, ByteBuf frame) {
    Event event = eventBySeq[seq];
    return event != null && ByteBufUtil.equals(event.frame(), frame) ? event : null;
  }

  Event learn(int seq, int ordinal, ByteBuf frame) {
    script.ledger.applied(ordinal, seq);
    long dueNanos = script.ledger.dueNanos(ordinal);
    if (dueNanos > nowNanos() + script.clockSlackNanos) {
      throw new WrongAnswer("post %d was heard before it was sent".formatted(ordinal));
    }
    List<Long> floorNanos = order.floorNanos().get(script.ledger.writerRegion(ordinal));
    eventBySeq[seq] =
        new Event(
            Unpooled.copiedBuffer(frame),
            dueNanos,
            floorNanos,
            script.phaseAt(dueNanos),
            hearing.phases.get(script.phaseOfWait(dueNanos)));
    return eventBySeq[seq];
  }

  long owed(int lastSeq) {
    return listeners.stream().mapToLong(listener -> listener.owed(lastSeq)).sum();
  }
}
