package io.tenure.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BackgroundResolverTest {
  private final EventLoopGroup loops = Sockets.newLoops("test", 1);

  @AfterEach
  void stop() {
    SlowNameServer.MAY_ANSWER.complete(null);
    loops.shutdownGracefully(0, 1, SECONDS);
  }

  @Test
  void lookupOfOnePeerHangs_anotherIsStillReached() throws Exception {
    NodeInfo peer = MutualTlsTest.node("peer", Role.STORE);
    new Transport(peer, loops.next(), _ -> 0).listen(Sockets.parse(peer.getAddress()));
    var transport = new Transport(MutualTlsTest.node("self", Role.STORE), loops.next(), _ -> 0);
    var lost = transport.meet(SlowNameServer.NAME + ":7500");
    SlowNameServer.ASKED.get();

    var met = transport.meet(peer.getAddress().replace("127.0.0.1", "localhost"));

    assertThat(met.get().getId()).isEqualTo("peer");
    SlowNameServer.MAY_ANSWER.complete(null);
    assertThatThrownBy(lost::get).hasMessageContaining("slow.invalid is unknown");
  }
}
