package io.tenure.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.raft.ReplicaId;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One follower is 30 ms away, the other 70 ms, and both have saved entry 10. */
class SlackTest {
  private static final long MILLI = 1_000_000;

  private final Circle circle = new Circle();
  private final Seat seat = seatOf(circle.members.get(ReplicaId.parse("a")));
  private final Voters voters = Voters.of(circle.founders);
  private final List<Feed> feeds = new ArrayList<>();
  private final Feed near = feedFor("b", 30);
  private final Feed far = feedFor("c", 70);

  @Test
  void nearFollowerKeepsUp_onlyTheFarOneAndTheLeadersDiskMayWait() {
    assertThat(sendIntervalNanos(near)).isZero();
    assertThat(sendIntervalNanos(far)).isEqualTo(20 * MILLI);
    assertThat(Slack.syncDelayNanos(feeds, voters)).isEqualTo(10 * MILLI);
  }

  @Test
  void aLearnerIsNearestOfAll_onlyItWaitsMore() {
    Feed learner = feedFor("d", 2);
    learner.savedIndex = 11;

    assertThat(sendIntervalNanos(near)).isZero();
    assertThat(sendIntervalNanos(learner)).isEqualTo(25 * MILLI);
    assertThat(Slack.syncDelayNanos(feeds, voters)).isEqualTo(10 * MILLI);
  }

  @Test
  void farFollowerOvertakes_neitherWaits() {
    far.savedIndex = 11;

    assertThat(sendIntervalNanos(far)).isZero();
    assertThat(sendIntervalNanos(near)).isZero();
  }

  @Test
  void oneHeartbeatIsVeryLate_littleChanges() {
    answerHeartbeat(near, 400);

    assertThat(sendIntervalNanos(near)).isZero();
    assertThat(Slack.syncDelayNanos(feeds, voters)).isLessThan(11 * MILLI);
  }

  @Test
  void oneHeartbeatIsQuick_theLeadersDiskWaitsLessAtOnce() {
    answerHeartbeat(near, 3);

    assertThat(Slack.syncDelayNanos(feeds, voters)).isEqualTo(MILLI);
  }

  @Test
  void theVotersAreChanging_noVoterWaits() {
    var joint = new Voters(Circle.idsOf("a", "c", "d"), circle.founders);

    assertThat(Slack.sendIntervalNanos(far, feeds, joint)).isZero();
  }

  @Test
  void groupsHaveSentToOnePeerAtOtherTimes_theirNextAppendsAreDueTogether() {
    assertThat(Slack.nextSendNanos(49 * MILLI, 25 * MILLI)).isEqualTo(72 * MILLI);
    assertThat(Slack.nextSendNanos(66 * MILLI, 25 * MILLI - 300_000)).isEqualTo(72 * MILLI);
    assertThat(Slack.nextSendNanos(72 * MILLI - 500_000, 25 * MILLI)).isEqualTo(96 * MILLI);
    assertThat(Slack.nextSendNanos(-30 * MILLI, 25 * MILLI)).isEqualTo(-24 * MILLI);
    assertThat(Slack.nextSendNanos(66 * MILLI, 0)).isEqualTo(66 * MILLI);
  }

  @Test
  void entriesGatherForTheFarFollower_theyLeaveAsSoonAsTheyFillABunch() {
    far.searchFrom(seat.log().outline.end());
    offerToFar(1);
    assertThat(far.nextIndex()).as("the first waits for nothing").isEqualTo(2);

    offerToFar(Slack.FULL_BUNCH_BYTES / 2);
    offerToFar(Slack.FULL_BUNCH_BYTES / 2 - 1);
    assertThat(far.nextIndex()).isEqualTo(2);

    offerToFar(1);
    assertThat(far.nextIndex()).isEqualTo(5);
  }

  private void offerToFar(int bytes) {
    long index = seat.log().lastIndex() + 1;
    seat.log().add(new Entry(index, 1, Entry.Kind.COMMAND, ByteString.copyFrom(new byte[bytes])));
    far.send(index, 20 * MILLI, /* nowNanos= */ 0);
  }

  private long sendIntervalNanos(Feed feed) {
    return Slack.sendIntervalNanos(feed, feeds, voters);
  }

  private Feed feedFor(String peer, int roundTripMillis) {
    var feed = new Feed(seat, ReplicaId.parse(peer), 1, circle.nowNanos);
    feeds.add(feed);
    answerHeartbeat(feed, roundTripMillis);
    feed.savedIndex = 10;
    return feed;
  }

  private void answerHeartbeat(Feed feed, int afterMillis) {
    Call.Builder heartbeat = seat.newCall(Call.Kind.HEARTBEAT);
    seat.mail().call(feed.peer, heartbeat, circle.nowNanos);
    circle.nowNanos += afterMillis * MILLI;
    feed.replied(seat.newReply(heartbeat.build(), Reply.Verdict.YES).build(), circle.nowNanos);
  }

  private static Seat seatOf(Member leader) {
    return new Seat(
        leader.id,
        Circle.ELECTION_NANOS,
        new Ballot(Vote.NONE, leader.disk),
        new ReplicaLog(new Outline(), Checkpoint.NONE, leader.disk),
        new Mail(leader, 1, 0),
        leader.disk,
        leader);
  }
}
