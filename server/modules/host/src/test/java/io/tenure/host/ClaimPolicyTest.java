package io.tenure.host;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which calls a host declines, and which it takes however far behind it is. */
class ClaimPolicyTest {
  private static final long PROBE = 1;

  private final ManualLoop loop = new ManualLoop();
  private final Map<Long, Reply> replies = new HashMap<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          task -> loop.after(ofMillis(500).toNanos(), () -> task.runAndFinish(loop)),
          IdleRelease.after(ofMinutes(10)),
          1L << 30,
          reply -> replies.put(reply.getId(), reply));

  @BeforeEach
  void holdOneObject() {
    assertThat(answerTo(callTo("held").setChosen(true), 0)).isEqualTo(Status.OK);
    host.mailboxLag = ofMillis(2300);
    work(0);
    work(0);
  }

  @Test
  void nodeIsCatchingUp_itDeclinesOnlyClaimsThatAnotherHostCanMake() {
    host.setNodeIsCatchingUp(true);
    work(2);

    assertThat(answerTo(callTo("new").setChosen(true).setMayDecline(true), 2))
        .isEqualTo(Status.DECLINED);
    assertThat(answerTo(callTo("new"), 2)).as("after an old hint").isEqualTo(Status.NOT_HERE);
    assertThat(answerTo(callTo("held").setChosen(true).setMayDecline(true), 2))
        .isEqualTo(Status.OK);
    assertThat(answerTo(callTo("new").setChosen(true), 2)).as("as the last").isEqualTo(Status.OK);
  }

  @Test
  void loopIsBehindWithManyCalls_itClaimsAndKeepsItsShares() {
    host.inheritEverything();
    work(2);

    assertThat(answerTo(callTo("new").setChosen(true).setMayDecline(true), 2)).isEqualTo(Status.OK);
    assertThat(host.gaveUpShares).isFalse();
  }

  private Status answerTo(Call.Builder call, int callsPerMilli) {
    replies.remove(PROBE);
    host.take(call.setId(PROBE).build());
    work(callsPerMilli);
    return replies.get(PROBE).getStatus();
  }

  /** Lets a second pass. */
  private void work(int callsPerMilli) {
    for (int millis = 0; millis < 1000; millis++) {
      for (int i = 0; i < callsPerMilli; i++) {
        host.take(callTo(millis + "-" + i).setChosen(true).build());
      }
      loop.runFor(1);
    }
  }

  private static Call.Builder callTo(String name) {
    return Call.newBuilder()
        .setObject("counter/" + name)
        .setShard(StubbedHost.SHARD)
        .setMethod("get");
  }
}
