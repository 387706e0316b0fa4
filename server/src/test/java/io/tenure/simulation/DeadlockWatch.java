package io.tenure.simulation;

import com.google.protobuf.Message;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the waits in a {@link BankStorm} without faults that only a time-out could end.
 *
 * <p>A call waits for its object. That may wait for a callee of its own, or for the root that has
 * locked it. A call is stuck if none of the objects that it so waits for has made, served or
 * finished a call for three seconds. That counts even if nothing times out. A long queue that keeps
 * moving does not.
 */
final class DeadlockWatch {
  private static final long STANDSTILL_NANOS = Duration.ofSeconds(3).toNanos();

  private record Waiting(Call call, long sinceNanos) {}

  private final World world;
  private final Map<Long, Waiting> unanswered = new HashMap<>();

  /** These three are by object. */
  private final Map<String, Long> movedNanos = new HashMap<>();

  private final Map<String, Call> latestCall = new HashMap<>();
  private final Map<String, String> lockedBy = new HashMap<>();

  private final Set<String> stuck = new TreeSet<>();

  DeadlockWatch(World world) {
    this.world = world;
  }

  void see(Message message) {
    unanswered
        .values()
        .removeIf(
            it -> world.nowNanos() - it.sinceNanos > it.call.getTimeLeftMillis() * 1_000_000L);
    for (Waiting waiting : unanswered.values()) {
      if (!isRecent(waiting.sinceNanos) && !moves(waiting.call.getObject(), new HashSet<>())) {
        stuck.add(
            "%s from %d ms on".formatted(waiting.call.getObject(), waiting.sinceNanos / 1_000_000));
      }
    }
    if (message instanceof Call call && !call.getMethod().equals(Methods.INQUIRE)) {
      sent(call);
    } else if (message instanceof Reply reply && unanswered.containsKey(reply.getId())) {
      answered(unanswered.remove(reply.getId()).call, reply);
    }
  }

  Set<String> stuckCalls() {
    return stuck;
  }

  private void sent(Call call) {
    unanswered.put(call.getId(), new Waiting(call, world.nowNanos()));
    if (call.getOrigin().hasAge()) {
      latestCall.put(call.getOrigin().getObject(), call);
    }
    if (call.getOrigin().hasAge() || call.getOrigin().hasSignal()) {
      movedNanos.put(call.getOrigin().getObject(), world.nowNanos());
    }
  }

  private void answered(Call call, Reply reply) {
    if (call.getOrigin().hasAge()) {
      movedNanos.put(call.getOrigin().getObject(), world.nowNanos());
    }
    if (reply.getEpoch() == 0) {
      return;
    }
    movedNanos.put(call.getObject(), world.nowNanos());

    if (call.getOrigin().hasTransaction()
        && reply.getStatus() == Status.OK
        && !reply.getIsReadOnly()) {
      lockedBy.put(call.getObject(), call.getOrigin().getTransaction().getId().getRoot());
    } else if (call.getMethod().equals(Methods.VERDICT)) {
      lockedBy.remove(call.getObject(), call.getOrigin().getObject());
    }
  }

  private boolean moves(String object, Set<String> seen) {
    if (object == null || !seen.add(object)) {
      return false;
    }
    Call own = latestCall.get(object);
    return isRecent(movedNanos.getOrDefault(object, 0L))
        || (own != null && unanswered.containsKey(own.getId()) && moves(own.getObject(), seen))
        || moves(lockedBy.get(object), seen);
  }

  private boolean isRecent(long nanos) {
    return world.nowNanos() - nanos < STANDSTILL_NANOS;
  }
}
