package io.tenure.host.object;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.Request;
import io.tenure.quillroom.Counter;
import io.tenure.runtime.Application;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Call;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An object is offered five times what it serves, and no edge holds anything back. */
class CallQueueTest {
  private static final long MILLI = 1_000_000;
  private static final ObjectType COUNTER =
      Application.of(Counter.class).type("counter").orElseThrow();

  private final CallQueue queue = new CallQueue();
  private final List<Long> millisBeforeRefusal = new ArrayList<>();
  private long longestWaitMillis;

  @Test
  void whenTheQueueCanBeServedInTime_onlyCallsThatHaveJustComeAreRefused() {
    flood(1);

    assertThat(millisBeforeRefusal).isNotEmpty().allMatch(millis -> millis < 400);
  }

  @Test
  void whenTheObjectIsSoSlowThatCallsWouldTimeOut_olderOnesAreRefusedToo() {
    flood(100);

    assertThat(millisBeforeRefusal).anyMatch(millis -> millis > 400);
    assertThat(longestWaitMillis).isLessThan(3500);
  }

  @Test
  void whileEdgesCatchUpAfterAFailover_aSlowPaceDoesNotMakeAFloodOfAFewCalls() {
    assertThat(highestPressureCatchingUpWith(60)).isZero();
    assertThat(highestPressureCatchingUpWith(200)).isPositive();
  }

  @Test
  void aRealFloodBeginsWhileEdgesCatchUp_itIsShedOnceCallsAreTimingOut() {
    flood(100, 10_000);

    assertThat(longestWaitMillis).isLessThan(11_000);
  }

  private static int highestPressureCatchingUpWith(int calls) {
    var slow = new CallQueue();
    var call = Call.newBuilder().setMethod("add").setCatchingUp(true).build();
    for (int i = 0; i < calls; i++) {
      slow.add(new Request(null, call, "counter", COUNTER, (_, _, _) -> {}), 0);
    }
    int highest = 0;
    for (long turn = 1; turn <= 60; turn++) {
      slow.served(turn * MILLI * 100);
      highest = Math.max(highest, slow.pressure());
    }
    return highest;
  }

  private void flood(int millisPerTurn) {
    flood(millisPerTurn, 0);
  }

  private void flood(int millisPerTurn, int catchUpMillis) {
    for (long nowNanos = 0; nowNanos < 30_000 * MILLI; nowNanos += millisPerTurn * MILLI) {
      boolean isCatchingUp = nowNanos < catchUpMillis * MILLI;
      var call = Call.newBuilder().setMethod("add").setCatchingUp(isCatchingUp).build();
      for (int i = 0; i < 5; i++) {
        var request = new Request(null, call, "counter", COUNTER, (_, _, _) -> {});
        if (queue.hasRoomFor(request)) {
          queue.add(request, nowNanos);
        }
      }
      long waitNanos = nowNanos - queue.served(nowNanos).queuedNanos;
      longestWaitMillis = Math.max(longestWaitMillis, waitNanos / MILLI);
      for (Request refused : queue.takeExcess(nowNanos)) {
        millisBeforeRefusal.add((nowNanos - refused.queuedNanos) / MILLI);
      }
    }
  }
}
