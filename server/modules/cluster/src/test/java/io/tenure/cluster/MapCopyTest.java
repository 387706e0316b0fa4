package io.tenure.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.MapOffered;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Which nodes learn the secret behind random ids from a store's copy of the map. */
class MapCopyTest {
  private static final ByteString SECRET = ByteString.copyFromUtf8("what no edge is to know");
  private static final ClusterMap NONE = ClusterMap.getDefaultInstance();
  private static final ClusterMap FIRST =
      ClusterMap.newBuilder().setVersion(1).setIdSecret(SECRET).build();

  @Test
  void aRestoreChangesTheSecret_aHostFollowsAndAnEdgeGetsOnlyTheOtherChanges() {
    var store =
        new Node(Role.STORE, FIRST.toBuilder().setIdSecret(ByteString.fromHex("01")).build());
    var host = new Node(Role.HOST, NONE);
    var edge = new Node(Role.EDGE, NONE);
    host.ask(store);
    assertThat(edge.ask(store).getMap().getIdSecret()).isEmpty();

    store.change(FIRST.toBuilder().setVersion(2).setGeneration(7).build());

    host.ask(store);
    assertThat(host.map).isEqualTo(store.map);
    assertThat(edge.ask(store).getChangesList())
        .singleElement()
        .asString()
        .doesNotContain(SECRET.toStringUtf8());
    assertThat(edge.map.getGeneration()).isEqualTo(7);
  }

  @Test
  void anEdgeHasSavedTheSecretBeforeTheUpgrade_itLosesItWithTheNextMap() {
    var store = new Node(Role.STORE, FIRST);
    var edge = new Node(Role.EDGE, FIRST);

    store.change(FIRST.toBuilder().setVersion(2).build());
    edge.ask(store);

    assertThat(edge.map.getVersion()).isEqualTo(2);
    assertThat(edge.map.getIdSecret()).isEmpty();
  }

  @Test
  void anEdgeIsRestartedAsAHost_itGetsTheSecretThoughTheMapIsUnchanged() {
    var store = new Node(Role.STORE, FIRST);
    var edge = new Node(Role.EDGE, NONE);
    edge.ask(store);
    var host = new Node(Role.HOST, edge.map);

    host.ask(store);

    assertThat(host.map).isEqualTo(FIRST);
  }

  private static final class Node {
    final NodeInfo self;
    final MapCopy copy;
    ClusterMap map;

    Node(Role role, ClusterMap stored) {
      self = NodeInfo.newBuilder().addRoles(role).build();
      map = stored;
      var context =
          new Context(
              self,
              Address.member("node"),
              new ManualLoop(),
              (_, _) -> {},
              new SplittableRandom(1),
              () -> new Layout(map),
              new SimpleMeterRegistry());
      copy = new MapCopy(context, next -> map = next);
    }

    MapOffered ask(Node other) {
      MapOffered offer = other.copy.since(copy.soundVersion(), IdSecrets.isNeededBy(self)).build();
      copy.take(offer);
      return offer;
    }

    void change(ClusterMap next) {
      copy.take(
          MapOffered.newBuilder().addChanges(MapChanges.between(map.toByteString(), next)).build());
    }
  }
}
