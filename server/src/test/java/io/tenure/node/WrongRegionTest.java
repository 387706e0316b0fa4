package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.DefaultEventLoop;
import io.tenure.net.Transport;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replacement has the id of a node in another region, and no coordinator is there to object. */
class WrongRegionTest {
  private static final NodeInfo SELF =
      NodeInfo.newBuilder().setId("c-1").setRegion("a").setAddress("a:1").build();
  private static final ClusterMap MAP =
      ClusterMap.newBuilder()
          .setFormat(Formats.NEWEST)
          .setCluster("test")
          .setVersion(1)
          .addNodes(SELF.toBuilder().setRegion("c"))
          .build();

  private final DefaultEventLoop loop = new DefaultEventLoop();
  private final Wiring wiring = new Wiring(SELF, new Transport(SELF, loop, _ -> 0), null, null);

  @AfterEach
  void stop() {
    loop.shutdownGracefully();
  }

  @Test
  void aSeedOffersTheMap_itIsNeitherUsedNorSaved(@TempDir Path path) {
    var folder = new DataFolder(path, SELF);

    new Membership(wiring, folder, "", null, null).adopt(MAP);

    assertThat(wiring.layout().map().getVersion()).isZero();
    assertThat(folder.savedMap().getVersion()).isZero();
  }

  @Test
  void anEarlierVersionHasSavedTheMap_theNodeDoesNotStart(@TempDir Path path) {
    var folder = new DataFolder(path, SELF);
    folder.save(MAP);

    assertThatThrownBy(() -> new Membership(wiring, folder, "", null, null))
        .hasMessage("the id c-1 belongs to a node in region c");
  }
}
