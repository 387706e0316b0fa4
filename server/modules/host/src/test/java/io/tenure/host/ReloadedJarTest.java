package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Application;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A reload makes a method that only read into one that writes, while a call of it is on its way.
 */
class ReloadedJarTest {
  static final class Before {
    public static final class Turnstile extends DurableObject {
      @ReadOnly
      public long pass() {
        return 0;
      }
    }

    private Before() {}
  }

  static final class After {
    public static final class Turnstile extends DurableObject {
      private final Cell<Long> count = cell("count", 0L);

      public long pass() {
        return count.update(it -> it + 1);
      }
    }

    private After() {}
  }

  private final ManualLoop loop = new ManualLoop();
  private final List<Reply> replies = new ArrayList<>();
  private final Application jar = Application.of(Before.Turnstile.class);
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofMinutes(10)),
          1L << 30,
          replies::add);
  private final Call.Builder call =
      Call.newBuilder()
          .setObject("turnstile/x")
          .setMethod("pass")
          .setShard(StubbedHost.SHARD)
          .setChosen(true)
          .setKey("key")
          .setEdgeKey(true);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tokenMayOnlyRead_itsCallWritesNothing(boolean isBeingClaimed) {
    call.setCaller(CallerInfo.newBuilder().setSubject("reader").setReadOnly(true));

    sendAcrossAReloadAndResend(isBeingClaimed);

    assertThat(replies.getLast().getStatus()).isEqualTo(Status.FORBIDDEN);
    assertThat(host.meters.counter("tenure.host.commits").count()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void edgeResendsTheCall_itIsAppliedOnce(boolean isBeingClaimed) {
    sendAcrossAReloadAndResend(isBeingClaimed);

    assertThat(replies.getLast().getValue().toStringUtf8()).isEqualTo("1");
  }

  /** The call waits for its object's claim, or else for the host's tenancy. */
  private void sendAcrossAReloadAndResend(boolean isBeingClaimed) {
    host.types = jar::type;
    if (isBeingClaimed) {
      loop.runFor(200);
    }
    host.take(call.setId(1).build());
    host.deploy(Application.of(After.Turnstile.class)::type);
    loop.runFor(300);
    host.take(call.setId(2).build());
    loop.runFor(300);
    assertThat(replies).hasSize(2);
  }
}
