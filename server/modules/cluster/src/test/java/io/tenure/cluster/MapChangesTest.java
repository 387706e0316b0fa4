package io.tenure.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.MapChange;
import io.tenure.wire.NodeInfo;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MapChangesTest {
  @Test
  void afterAnyEdits_theChangeGivesTheSameBytes() {
    var random = new SplittableRandom(1);
    ClusterMap.Builder map = mapOf(20).toBuilder();
    ByteString bytes = ByteString.EMPTY;
    for (int version = 1; version < 500; version++) {
      for (int edits = random.nextInt(5); edits > 0; edits--) {
        int at = random.nextInt(map.getNodesCount() + 1);
        switch (at == map.getNodesCount() ? 0 : random.nextInt(4)) {
          case 0 -> map.addNodes(at, node(random.nextInt(30)));
          case 1 -> map.removeNodes(at);
          case 2 -> map.getNodesBuilder(at).setAddress("moved-" + version);
          default -> map.addGroups(Group.newBuilder().setId(random.nextInt(3)));
        }
      }
      ClusterMap next = map.setVersion(version).build();

      bytes = MapChanges.apply(bytes, MapChanges.between(bytes, next)).orElseThrow();

      assertThat(bytes).isEqualTo(next.toByteString());
    }
  }

  @Test
  void whenOneOfAThousandNodesChanges_theChangeIsAboutItsSize() {
    ClusterMap before = mapOf(1000);
    ClusterMap after = before.toBuilder().setNodes(500, node(-1)).setVersion(2).build();

    assertThat(MapChanges.between(before.toByteString(), after).getSerializedSize())
        .isLessThan(node(-1).getSerializedSize() + 50);
  }

  @Test
  void whenAHostJoinsALargeCrew_theChangeDoesNotRepeatTheCrew() {
    Group.Builder shard = Group.newBuilder().setId(1);
    for (int i = 0; i < 200; i++) {
      shard.addHosts("host-" + i).addWeights(1);
    }
    ClusterMap before = mapOf(3).toBuilder().addGroups(shard).build();
    ClusterMap after =
        mapOf(3).toBuilder().addGroups(shard.addHosts("newcomer").addWeights(2)).build();

    assertThat(MapChanges.between(before.toByteString(), after).getSerializedSize())
        .isLessThan(100);
  }

  @Test
  void aFieldThatThisVersionDoesNotKnow_travelsToo() {
    var unknown = UnknownFieldSet.Field.newBuilder().addVarint(7).build();
    ClusterMap after =
        mapOf(3).toBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, unknown).build())
            .build();
    ByteString before = mapOf(3).toByteString();

    assertThat(MapChanges.apply(before, MapChanges.between(before, after)))
        .contains(after.toByteString());
  }

  @Test
  void appliedToAnotherMap_aChangeIsRefused() {
    MapChange change = MapChanges.between(mapOf(5).toByteString(), mapOf(6));

    assertThat(MapChanges.apply(mapOf(2).toByteString(), change)).isEmpty();
    assertThat(
            MapChanges.apply(
                mapOf(5).toBuilder().setNodes(1, node(9)).build().toByteString(), change))
        .isEmpty();
  }

  private static ClusterMap mapOf(int nodes) {
    ClusterMap.Builder map = ClusterMap.newBuilder().setCluster("test").setVersion(1);
    for (int i = 0; i < nodes; i++) {
      map.addNodes(node(i));
    }
    return map.build();
  }

  private static NodeInfo node(int number) {
    return NodeInfo.newBuilder().setId("node-" + number).setRegion("a").build();
  }
}
