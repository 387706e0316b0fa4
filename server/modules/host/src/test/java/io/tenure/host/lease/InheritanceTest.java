package io.tenure.host.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.host.StubbedHost;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Turns;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.Contested;
import io.tenure.wire.Reply;
import io.tenure.wire.Shares;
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
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofHours(1)),
          1 << 30,
          replies::add);

  @Test
  void resultsOfBatchesOvertakeTheAnswersToLooks_theyAreStillBelieved() {
    host.lookTime = Duration.ofMillis(10);

    assertThat(orphansStartedEarly()).isEqualTo(ORPHANS);
  }

  @Test
  void heirLooks_itDemandsAReplicaWithAllThatItKnowsToBeApplied() {
    becomeHeir();
    long sent = host.batches.getLast().getNumber();
    loop.runFor(40);

    add("counter/x", "");
    loop.runFor(1);

    // The stub gives each result its batch's number as the index.
    assertThat(host.looks.getFirst().getMinIndex()).isGreaterThanOrEqualTo(sent);
  }

  @Test
  void shareIsGivenUpWhileALookIsOut_theAnswerIsVoid_evenOnceTheShareIsBack() {
    becomeHeir();
    host.lookTime = Duration.ofSeconds(10);
    add("counter/x", "");
    loop.runFor(1);

    host.hear(
        Contested.newBuilder()
            .setShard(StubbedHost.SHARD)
            .setObject("counter/x")
            .setIsShare(true)
            .build());
    loop.runFor(11_000);

    assertThat(host.meters.counter("tenure.host.claims").count()).isOne();
    assertThat(host.meters.counter("tenure.host.claims.inherited").count()).isZero();
  }

  @Test
  void manyResentCallsComeAtOnce_theyShareOneLook_andAreAnsweredAfterOneCommit() {
    becomeHeir();
    host.lease.setHasOpaqueKeys(true);

    for (int i = 0; i < ORPHANS; i++) {
      add("counter/" + i, "key");
    }
    add("counter/7", "other");
    loop.runFor(40);

    assertThat(host.looks).hasSize(1);
    assertThat(host.looks.getFirst().getLook().getObjects(0).getKeysList())
        .containsExactly("key", "other");
    assertThat(host.keysLookedUp).isEmpty();
    assertThat(replies).map(Reply::getStatus).hasSize(ORPHANS + 1).containsOnly(Status.OK);
  }

  @Test
  void thousandsOfObjectsBecomeReadyAtOnce_aCallToAnotherDoesNotWaitBehindThemAll() {
    becomeHeir();
    add("counter/untouched", "");
    loop.runFor(100);
    host.lookTime = Duration.ofMillis(10);
    for (int i = 0; i < 2000; i++) {
      add("counter/" + i, "");
    }
    loop.runFor(0);

    loop.after(host.lookTime.toNanos(), () -> add("counter/untouched", ""));
    loop.runFor(500);

    assertThat(replies).hasSize(2002);
    assertThat(replies.subList(0, 70)).map(it -> it.getValue().toStringUtf8()).contains("2");
  }

  @Test
  void claimLosesAfterItsLook_itsCallIsNotServed() {
    host.claimsLose = true;
    becomeHeir();
    Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);

    host.take(call.setObject("counter/x").setMethod("get").build());
    loop.runFor(1000);

    assertThat(host.meters.counter("tenure.host.claims.inherited").count()).isOne();
    assertThat(replies).map(Reply::getStatus).doesNotContain(Status.OK);
  }

  @Test
  void heirHasMuchToCommit_itDoesNotWaitForItsWindowToOpen() {
    host.standInFor("b-1");
    loop.runFor(1000);

    assertThat(commitsInOneRoundTrip()).isEqualTo(LARGE_POSTS);
  }

  @Test
  void hostInheritsFromItsOwnLostTenancy_itsWindowStartsSmall() {
    host.standInFor("b-1");
    add("counter/first", "");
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

  @Test
  void unaskedResultFromBeforeAShareWasGivenUpComesLate_theShareStaysGivenUp() {
    becomeHeir();
    host.setNodeIsCatchingUp(true);
    loop.runFor(1000);

    BatchResult.Builder early = BatchResult.newBuilder().setShard(StubbedHost.SHARD).setTenancy(1);
    early.setVerdict(BatchResult.Verdict.APPLIED).setShares(Shares.encode(Shares.all()));
    host.hear(early.setIndex(1).build());
    add("counter/x", "");
    loop.runFor(100);

    assertThat(replies).map(Reply::getStatus).containsExactly(Status.OK);
    assertThat(host.looks).isEmpty();
  }

  private double commitsInOneRoundTrip() {
    host.inheritEverything();
    add("counter/x", "");
    loop.runFor(500);
    double before = host.meters.counter("tenure.host.commits").count();
    String arguments = "{\"text\":\"%s\"}".formatted("x".repeat(1500));
    for (int i = 0; i < LARGE_POSTS; i++) {
      Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);
      call.setMethod("post").setArguments(ByteString.copyFromUtf8(arguments));
      host.take(call.setObject("chat/" + i).build());
    }
    loop.runFor(25);
    return host.meters.counter("tenure.host.commits").count() - before;
  }

  private void becomeHeir() {
    host.inheritEverything();
    loop.runFor(1000);
  }

  private void add(String object, String key) {
    Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true).setKey(key);
    host.take(
        call.setObject(object)
            .setMethod("add")
            .setArguments(ByteString.copyFromUtf8("{\"by\":1}"))
            .build());
  }

  private double orphansStartedEarly() {
    becomeHeir();
    for (int i = 0; i < ORPHANS; i++) {
      Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);
      host.take(call.setObject("counter/" + i).setMethod("get").build());
      loop.runFor(4);
    }
    loop.runFor(1000);
    return host.meters.counter("tenure.host.claims.inherited").count();
  }
}
