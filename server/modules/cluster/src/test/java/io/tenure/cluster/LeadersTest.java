package io.tenure.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.WhoLeads;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A host that says that it is deaf gets no grace from the next leader, so it must be right. */
class LeadersTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Boolean> saidDeaf = new ArrayList<>();
  private final Leaders leaders = new Leaders(context());

  @Test
  void noQuestionIsAnswered_itSaysThatItIsDeafAfterAnElectionsTimeOut() {
    for (int i = 0; i < 4; i++) {
      leaders.doubt(0);
      loop.runFor(400);
    }
    loop.runFor(700);
    leaders.watch(0);

    assertThat(saidDeaf).containsExactly(false, false, false, true, true);
  }

  @Test
  void itsLastDoubtCameTooSoonForAQuestion_itIsNotDeafAtTheNext() {
    leaders.doubt(0);
    leaders.answeredBy(Address.replica("store", 0));
    loop.runFor(50);
    leaders.doubt(0);
    loop.runFor(2000);

    leaders.doubt(0);

    assertThat(saidDeaf).containsExactly(false, false);
  }

  @Test
  void aQuestionWasLostLongAgo_itIsNotDeafAtTheNext() {
    leaders.doubt(0);
    loop.runFor(60_000);

    leaders.doubt(0);

    assertThat(saidDeaf).containsExactly(false, false);
  }

  private Context context() {
    NodeInfo host = NodeInfo.newBuilder().setId("host").setRegion("a").build();
    ClusterMap.Builder map = ClusterMap.newBuilder().addNodes(host);
    map.addNodesBuilder().setId("store").setRegion("a");
    map.addGroupsBuilder().addMembers("store");
    var layout = new Layout(map.build());
    return new Context(
        host,
        Address.host("host"),
        loop,
        (_, message) -> saidDeaf.add(((WhoLeads) message).getIsDeaf()),
        new SplittableRandom(1),
        () -> layout,
        null);
  }
}
