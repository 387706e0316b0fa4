package io.tenure.host.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.StubbedHost;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.Contested;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An object takes 7 s to load, and another host wants it all the while. */
class SlowLoadTest {
  private static final String OBJECT = "counter/slow";

  private final ManualLoop loop = new ManualLoop();
  private final List<Status> replies = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofHours(1)),
          1 << 30,
          reply -> replies.add(reply.getStatus()));

  @BeforeEach
  void startLoading() {
    host.lease.setSequence(1);
    host.loadTime = Duration.ofSeconds(7);
    loop.runFor(1000);
    call();
    loop.runFor(100);
    assertThat(host.loads).isNotEmpty();
  }

  @Test
  void anotherHostInsists_theObjectLoadsAndServesBeforeItGoes() {
    insistForSeconds(9);
    assertThat(replies).hasSize(10).containsOnly(Status.OK);
    assertThat(held()).isOne();

    insistForSeconds(1);
    loop.runFor(1000);
    assertThat(held()).isZero();
  }

  @Test
  void itsOnlyCallerWaitsForTheLoad_itDoesNotCountAsUncalled() {
    loop.runFor(4000);
    host.hear(contest().build());
    loop.runFor(4000);

    assertThat(replies).containsExactly(Status.OK);
  }

  @Test
  void homeIsSteady_aStandbyLoadsAndServesBeforeItHandsBack() {
    host.standInFor("b-1");
    host.steadyHosts.add("b-1");

    loop.runFor(11_000);
    assertThat(replies).containsExactly(Status.OK);
    assertThat(held()).isOne();

    loop.runFor(4000);
    assertThat(held()).isZero();
  }

  private void insistForSeconds(int seconds) {
    for (int i = 0; i < seconds; i++) {
      call();
      loop.runFor(1000);
      host.hear(contest().setInsists(true).build());
    }
  }

  private static Contested.Builder contest() {
    return Contested.newBuilder().setShard(StubbedHost.SHARD).setObject(OBJECT);
  }

  private void call() {
    host.take(
        Call.newBuilder().setObject(OBJECT).setShard(StubbedHost.SHARD).setMethod("get").build());
  }

  private int held() {
    return (int) host.meters.get("tenure.host.activations").gauge().value();
  }
}
