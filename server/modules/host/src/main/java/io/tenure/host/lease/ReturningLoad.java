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
 * all at once and on cold code. So a rolling restart has to wait, for as long as that takes. See
 * journal/rolling-restarts.md.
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

  /**
   * A host that has wanted objects for so long on end has been offered its whole load. What is
   * still elsewhere stays for other reasons, as when some edge cannot reach this host.
   */
  private static final long PROOF_NANOS = Duration.ofSeconds(20).toNanos();

  /**
   * Calls that wait for their own object slow the return too, and may do so for good. So from this
   * age on, it is proof enough that the host has kept up.
   */
  private static final long WARM_NANOS = Duration.ofSeconds(50).toNanos();

  /** A host learns how many calls a shard has only every few seconds. */
  private static final long SHORTEST_NANOS = Duration.ofSeconds(8).toNanos();

  // It counts ticks, since a node that is starting may stand still for seconds.
  private static final int TICKS_FOR_A_FIRST_ANSWER = 12;
  private static final int TICKS_FOR_FURTHER_ANSWERS = 2;

  private final Context context;
  private final BooleanSupplier isCatchingUp;
  private final BooleanSupplier wantsObjects;
  private final BooleanSupplier keepsUp;
  private long startedNanos;
  private long reluctantNanos;
  private long behindNanos;

  /** The hosts whose last answer named one of this host's shards, and when that came. */
  private final Map<String, Long> standIns = new HashMap<>();

  private boolean isOver;
  private volatile boolean isUnderWay;
  private volatile int ticksUntilKnown = TICKS_FOR_A_FIRST_ANSWER;

  /** Nothing is handed back while the node is catching up, so that time does not count. */
  public ReturningLoad(
      Context context,
      BooleanSupplier isCatchingUp,
      BooleanSupplier wantsObjects,
      BooleanSupplier keepsUp) {
    this.context = context;
    this.isCatchingUp = isCatchingUp;
    this.wantsObjects = wantsObjects;
    this.keepsUp = keepsUp;
    startedNanos = context.nanoTime();
    reluctantNanos = startedNanos;
    behindNanos = startedNanos;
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

  /** The same, but also until the other hosts have had time to answer. */
  public boolean mayBeUnderWay() {
    return isUnderWay || ticksUntilKnown > 0;
  }

  @Override
  public void receive(Address from, Message message) {
    if (isOver || !(message instanceof Ping answer)) {
      return;
    }
    ticksUntilKnown = Math.min(ticksUntilKnown, TICKS_FOR_FURTHER_ANSWERS);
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
    reluctantNanos =
        wantsObjects.getAsBoolean() && !isCatchingUp.getAsBoolean() ? reluctantNanos : nowNanos;
    behindNanos = keepsUp.getAsBoolean() ? behindNanos : nowNanos;
    long ageNanos = nowNanos - startedNanos;
    standIns.values().removeIf(nanos -> nowNanos - nanos >= WORD_LASTS_NANOS);
    boolean isProven =
        nowNanos - reluctantNanos >= PROOF_NANOS
            || (ageNanos >= WARM_NANOS && nowNanos - behindNanos >= PROOF_NANOS);
    isUnderWay = !standIns.isEmpty() && !isProven;
    isOver = !isUnderWay && ageNanos >= SHORTEST_NANOS;
    ticksUntilKnown = isOver ? 0 : Math.max(0, ticksUntilKnown - 1);
    if (!isOver) {
      CrewMates.pingSome(context, HOSTS_ASKED_PER_TICK);
      context.loop().after(TICK_NANOS, this::tick);
    }
  }
}
