package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.channel.DefaultEventLoop;
import io.tenure.net.Transport;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnusableAddressTest {
  @ParameterizedTest
  @ValueSource(strings = {"nowhere", "", "machine:99999"})
  void theSavedMapHasOne_theNodeStarts(String address, @TempDir Path path) {
    NodeInfo self = NodeInfo.newBuilder().setId("a").setRegion("a").setAddress("a:1").build();
    var folder = new DataFolder(path, self);
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setFormat(Formats.NEWEST)
            .setCluster("test")
            .setVersion(1)
            .addNodes(self);
    folder.save(map.addNodes(self.toBuilder().setId("forger").setAddress(address)).build());
    var loop = new DefaultEventLoop();
    var wiring = new Wiring(self, new Transport(self, loop, _ -> 0), null, null);

    assertThatCode(() -> new Membership(wiring, folder, "", null, null)).doesNotThrowAnyException();
    loop.shutdownGracefully();
  }
}
