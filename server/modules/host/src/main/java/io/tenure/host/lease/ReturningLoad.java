package io.tenure.host.lease;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import io.tenure.wire.Ping;
import io.tenure.wire.Receiver;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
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
  private static final int FEW_CALLS_PER_SECOND = 10;

  /** A host that has taken ten times as many back is warm, and can take these at once. */
  private static final int MANY_CALLS_PER_SECOND = 100;

  private static final long TICK_NANOS = Duration.ofMillis(250).toNanos();
  private static final int HOSTS_ASKED_PER_TICK = 4;

  /** A node that is starting on full cores loses its links for seconds. */
  private static final long WORD_LASTS_NANOS = Duration.ofSeconds(10).toNanos();

  /** A host that is too small for its load never gets all of it back. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(50).toNanos();

  /** A host learns how many calls a shard has only every few seconds. */
  private static final long SHORTEST_NANOS = Duration.ofSeconds(8).toNanos();

  private final Context context;
  private final BooleanSupplier isCatchingUp;
  private long startedNanos;

  /** The hosts whose last answer named one of this host's shards, and when that came. */
  private final Map<String, Long> standIns = new HashMap<>();

  private boolean isOver;
  private volatile boolean isUnderWay;

  /** Nothing is handed back while the node is catching up, so that time does not count. */
  public ReturningLoad(Context context, BooleanSupplier isCatchingUp) {
    this.context = context;
    this.isCatchingUp = isCatchingUp;
    startedNanos = context.nanoTime();
    context.loop().after(TICK_NANOS, this::tick);
  }

  /**
   * For a standby: whether a shard's own host should wait for the calls that are still served here.
   * Both figures are calls a second, and the second is the highest since it began to stand in.
   */
  public static boolean isNotable(int calls, int mostCalls) {
    return calls >= Math.clamp(mostCalls / 10, FEW_CALLS_PER_SECOND, MANY_CALLS_PER_SECOND);
  }

  /** Any thread may ask. */
  public boolean isUnderWay() {
    return isUnderWay;
  }

  @Override
  public void receive(Address from, Message message) {
    if (isOver || !(message instanceof Ping answer)) {
      return;
    }
    if (answer.getBusyShardsWithStraysList().stream().anyMatch(this::isOwn)) {
      standIns.put(from.node(), context.nanoTime());
      isUnderWay = true;
    } else {
      standIns.remove(from.node());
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
    standIns.values().removeIf(nanos -> nowNanos - nanos >= WORD_LASTS_NANOS);
    isUnderWay = !standIns.isEmpty() && ageNanos < LONGEST_NANOS;
    isOver = !isUnderWay && ageNanos >= SHORTEST_NANOS;
    if (!isOver) {
      CrewMates.pingSome(context, HOSTS_ASKED_PER_TICK);
      context.loop().after(TICK_NANOS, this::tick);
    }
  }
}
