package io.tenure.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Leader;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GroupClientTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<String> asked = new ArrayList<>();
  private final GroupClient client = new GroupClient(context());
  private long lastId;

  @Test
  void theNearestReplicaIsSilent_aLookupGoesToTheNext() {
    lookUp();
    tickAfter(1_100);

    assertThat(asked).containsExactly("near", "far");
  }

  @Test
  void theNearestReplicaHasAnsweredNothingFor400Millis_allItsLookupsGoToTheNext() {
    lookUp();
    tickAfter(350);
    lookUp();
    tickAfter(100);

    assertThat(asked).containsExactly("near", "near", "far", "far");
  }

  @Test
  void theNearestReplicaIsWorkingThroughAQueue_itKeepsItsLookups() {
    lookUp();
    long first = lastId;
    lookUp();
    tickAfter(300);
    answer(first);
    tickAfter(300);

    assertThat(asked).containsExactly("near", "near");
  }

  @Test
  void theNearestReplicaStaysSilent_noFurtherLookupWaitsForItUntilItAnswersACopy() {
    lookUp();
    tickAfter(450);
    answer(lastId);
    for (int second = 0; second < 20; second++) {
      tickAfter(1000);
      asked.clear();
      lookUp();
      answer(lastId - 1);
      assertThat(asked).containsExactly("far", "near");
    }

    answer(lastId);
    asked.clear();
    lookUp();

    assertThat(asked).containsExactly("near");
  }

  private void answer(long question) {
    client.answered(Answer.newBuilder().setId(question).build());
  }

  @Test
  void theNearestReplicaDeclinesOneQuestion_itStillGetsTheLookups() {
    lookUp();
    client.answered(
        Answer.newBuilder().setId(lastId).setDeclined(Leader.getDefaultInstance()).build());
    tickAfter(200);
    lookUp();

    assertThat(asked).containsExactly("near", "near", "near");
  }

  @Test
  void aFollowerAnnouncesTheLeaderBeforeItServes_theQuestionGoesAgainAsSoonAsItDoes() {
    Leader elected = Leader.newBuilder().setNode("near").setTerm(2).build();
    Leader serving = elected.toBuilder().setIsServing(true).build();
    client.heardOf(elected);
    var roster = Question.newBuilder().setRoster(Question.Plain.getDefaultInstance());
    client.ask(0, roster, () -> true, _ -> {});
    client.answered(Answer.newBuilder().setId(lastId).setDeclined(elected).build());

    client.ask(0, roster, () -> true, _ -> {});
    asked.clear();

    client.heardOf(serving);

    assertThat(asked).as("only the one that was declined").containsExactly("near");
  }

  @Test
  void anAskerGivesUpAndAsksSomethingElse_onlyTheNewQuestionsStayOpen() {
    var roster = Question.newBuilder().setRoster(Question.Plain.getDefaultInstance());
    for (int i = 0; i < 2; i++) {
      client.ask(
          0,
          roster,
          () -> {
            lookUp();
            return false;
          },
          _ -> {});
    }
    asked.clear();

    tickAfter(50);
    tickAfter(1_100);

    assertThat(asked).containsExactly("near", "near", "far", "far");
  }

  @Test
  void aLaterKeyHasBeenFound_theEarlierOneIsAskedForOnceMoreAfter400Millis() {
    long dropped = findKey();
    answer(findKey());
    tickAfter(350);
    assertThat(asked).hasSize(2);

    tickAfter(100);
    tickAfter(100);

    assertThat(asked).hasSize(3);
    assertThat(lastId).isEqualTo(dropped);
  }

  @Test
  void theLeaderIsWorkingThroughAQueueOfKeys_noneIsAskedForEarly() {
    long first = findKey();
    findKey();
    answer(first);

    tickAfter(900);

    assertThat(asked).hasSize(2);
  }

  private long findKey() {
    client.heardOf(Leader.newBuilder().setNode("near").setTerm(2).build());
    client.ask(0, Question.newBuilder().setFindKey("key"), () -> true, _ -> {});
    return lastId;
  }

  private void lookUp() {
    client.ask(
        0,
        Question.newBuilder().setFindHome(Question.Plain.getDefaultInstance()),
        () -> true,
        _ -> {});
  }

  private void tickAfter(int millis) {
    loop.runFor(millis);
    client.tick();
  }

  private Context context() {
    NodeInfo near = NodeInfo.newBuilder().setId("near").setRegion("a").build();
    ClusterMap.Builder map = ClusterMap.newBuilder().addNodes(near);
    map.addNodesBuilder().setId("far").setRegion("b");
    map.addDistancesBuilder().setFromRegion("a").setToRegion("b").setRoundTripMillis(150);
    map.addGroupsBuilder().addMembers("far").addMembers("near");
    var layout = new Layout(map.build());
    return new Context(
        near,
        Address.host("near"),
        loop,
        (to, message) -> {
          if (message instanceof Question question) {
            asked.add(to.node());
            lastId = question.getId();
          }
        },
        new SplittableRandom(1),
        () -> layout,
        null);
  }
}
