package io.tenure.host.lease;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import io.tenure.wire.Ping;
import io.tenure.wire.Receiver;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Tells whether other hosts still carry much of the load of a host that has just started.
 *
 * <p>They hand it back only as fast as this host keeps up, and that is also what gets its code
 * compiled. If one of them were stopped meanwhile, this host would get its own load and that one's,
 * all at once and on cold code. So a rolling restart has to wait. See journal/rolling-restarts.md.
 */
public final class ReturningLoad implements Receiver {
  /** With SQL and TypeScript, a cold host on full cores served only twice as many at first. */
  public static final int NOTABLE_CALLS_PER_SECOND = 10;

  private static final long TICK_NANOS = Duration.ofMillis(250).toNanos();
  private static final int HOSTS_ASKED_PER_TICK = 4;
  private static final long WORD_LASTS_NANOS = Duration.ofSeconds(2).toNanos();

  /** A host that is too small for its load never gets all of it back. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(50).toNanos();

  /** A host learns how many calls a shard has only every few seconds. */
  private static final long SHORTEST_NANOS = Duration.ofSeconds(8).toNanos();

  private final Context context;
  private final BooleanSupplier isCatchingUp;
  private long startedNanos;
  private long heardNanos;
  private boolean isOver;
  private volatile boolean isUnderWay;

  /** Nothing is handed back while the node is catching up, so that time does not count. */
  public ReturningLoad(Context context, BooleanSupplier isCatchingUp) {
    this.context = context;
    this.isCatchingUp = isCatchingUp;
    startedNanos = context.nanoTime();
    heardNanos = startedNanos - WORD_LASTS_NANOS;
    context.loop().after(TICK_NANOS, this::tick);
  }

  /** Any thread may ask. */
  public boolean isUnderWay() {
    return isUnderWay;
  }

  @Override
  public void receive(Address from, Message message) {
    if (!isOver
        && message instanceof Ping answer
        && answer.getBusyShardsWithStraysList().stream().anyMatch(this::isOwn)) {
      heardNanos = context.nanoTime();
      isUnderWay = true;
    }
  }

  private boolean isOwn(int shard) {
    return context.layout().isShard(shard)
        && context.layout().crew(shard).isAtFront(context.self().getId());
  }

  private void tick() {
    long nowNanos = context.nanoTime();
    startedNanos = isCatchingUp.getAsBoolean() ? nowNanos : startedNanos;
    long ageNanos = nowNanos - startedNanos;
    isUnderWay = nowNanos - heardNanos < WORD_LASTS_NANOS && ageNanos < LONGEST_NANOS;
    isOver = !isUnderWay && ageNanos >= SHORTEST_NANOS;
    if (!isOver) {
      CrewMates.pingSome(context, HOSTS_ASKED_PER_TICK);
      context.loop().after(TICK_NANOS, this::tick);
    }
  }
}
