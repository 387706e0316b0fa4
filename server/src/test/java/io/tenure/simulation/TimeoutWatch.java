package io.tenure.simulation;

import com.google.protobuf.Message;
import io.tenure.api.spi.JsonMapping;
import io.tenure.wire.Call;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the time-outs in a {@link BankStorm} without faults that only a deadlock would explain.
 *
 * <p>A client's request, or one delivery of a message, has about ten seconds. If it spends over
 * half of those queued behind its account's other turns, its calls get less than their usual five,
 * and may time out though every callee is free. Such a transfer is excused, unless it ever had the
 * usual time for a call, as it has in a retry. Every other time-out that a turn catches or a client
 * hears of counts.
 */
final class TimeoutWatch {
  private static final long LONGEST_QUEUE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int NEARLY_THE_USUAL_MILLIS = 4500;
  private static final Set<String> TAKE_A_STEP = Set.of("pay", "lock", "peek");

  private final World world;
  private final Map<String, Long> sentNanos = new HashMap<>();
  private final Map<String, Long> firstCallNanos = new HashMap<>();
  private final Set<String> hadUsualTime = new TreeSet<>();
  private final Set<String> timedOut = new TreeSet<>();

  TimeoutWatch(World world) {
    this.world = world;
  }

  void see(Message message) {
    if (message instanceof Call call && TAKE_A_STEP.contains(call.getMethod())) {
      var arguments = JsonMapping.VALUES.readTree(call.getArguments().toByteArray());
      String step = arguments.required("step").required("id").asString();
      (call.getOrigin().hasAge() ? firstCallNanos : sentNanos)
          .putIfAbsent(transferOf(step), world.nowNanos());
      if (call.getOrigin().hasAge() && call.getTimeLeftMillis() >= NEARLY_THE_USUAL_MILLIS) {
        hadUsualTime.add(transferOf(step));
      }
    }
  }

  void timedOut(String step) {
    timedOut.add(transferOf(step));
  }

  List<String> unexplained() {
    return timedOut.stream().filter(it -> hadUsualTime.contains(it) || !beganLate(it)).toList();
  }

  private boolean beganLate(String transfer) {
    return sentNanos.containsKey(transfer)
        && firstCallNanos.containsKey(transfer)
        && firstCallNanos.get(transfer) - sentNanos.get(transfer) > LONGEST_QUEUE_NANOS;
  }

  private static String transferOf(String step) {
    return step.split("\\.", 2)[0];
  }
}
