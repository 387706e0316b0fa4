package io.tenure.host.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.host.StubbedHost;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InheritanceTest {
  private static final int ORPHANS = 50;
  private static final int LARGE_POSTS = 400;

  private final ManualLoop loop = new ManualLoop();
  private final List<Reply> replies = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          (_, code, finished, _) -> loop.execute(() -> finished.accept(code.get())),
          IdleRelease.after(Duration.ofHours(1)),
          1 << 30,
          replies::add);

  @Test
  void resultsOfEarlierBatchesOvertakeTheEarlyAnswers_theyAreStillBelieved() {
    host.earlyAnswerDelay = Duration.ofMillis(10);

    assertThat(orphansStartedEarly()).isEqualTo(ORPHANS);
  }

  @Test
  void earlyAnswersComeFromALeaderThatIsBehind_noneIsBelieved() {
    host.answersEarlyFromStaleState = true;

    assertThat(orphansStartedEarly()).isZero();
  }

  @Test
  void claimLosesAfterItsEarlyAnswer_itsCallIsNotServed() {
    host.claimsLose = true;

    loop.runFor(1000);
    host.inheritsEverything = true;
    Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);

    host.take(call.setObject("counter/x").setMethod("get").build());
    loop.runFor(1000);

    assertThat(host.meters.counter("tenure.host.claims.inherited").count()).isOne();
    assertThat(replies).map(Reply::getStatus).doesNotContain(Status.OK);
  }

  @Test
  void heirHasMuchToCommit_itDoesNotWaitForItsWindowToOpen() {
    loop.runFor(1000);

    assertThat(commitsInOneRoundTrip()).isEqualTo(LARGE_POSTS);
  }

  @Test
  void hostInheritsFromItsOwnLostTenancy_itsWindowStartsSmall() {
    loop.runFor(1000);
    host.endTenancy();
    loop.runFor(1000);

    assertThat(commitsInOneRoundTrip()).isBetween(1.0, LARGE_POSTS / 2.0);
  }

  @Test
  void heirBeginsToDeclineClaims_itGivesUpItsSharesUnasked() {
    orphansStartedEarly();
    assertThat(host.gaveUpShares).isFalse();

    host.setNodeIsCatchingUp(true);
    loop.runFor(500);

    assertThat(host.gaveUpShares).isTrue();
  }

  private double commitsInOneRoundTrip() {
    host.inheritsEverything = true;
    loop.runFor(500);
    String arguments = "{\"text\":\"%s\"}".formatted("x".repeat(1500));
    for (int i = 0; i < LARGE_POSTS; i++) {
      Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);
      call.setMethod("post").setArguments(ByteString.copyFromUtf8(arguments));
      host.take(call.setObject("chat/" + i).build());
    }
    loop.runFor(25);
    return host.meters.counter("tenure.host.commits").count();
  }

  private double orphansStartedEarly() {
    loop.runFor(1000);
    host.inheritsEverything = true;
    for (int i = 0; i < ORPHANS; i++) {
      Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);
      host.take(call.setObject("counter/" + i).setMethod("get").build());
      loop.runFor(4);
    }
    loop.runFor(1000);
    return host.meters.counter("tenure.host.claims.inherited").count();
  }
}
