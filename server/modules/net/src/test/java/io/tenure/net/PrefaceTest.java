package io.tenure.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.netty.channel.EventLoopGroup;
import io.tenure.wire.Address;
import io.tenure.wire.Echo;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.net.ServerSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds of other versions, played by hand over real sockets. */
@Timeout(60)
class PrefaceTest {
  private final EventLoopGroup loops = Sockets.newLoops("test", 1);

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, SECONDS);
  }

  @Test
  void theRangesOfVersionsOverlap_thereIsNoObjectionEitherWay() {
    var older = new Preface(2, 3, true, "older");
    var newer = new Preface(3, 4, true, "newer");

    assertThat(older.objectionTo(Preface.parse(newer.line()).orElseThrow())).isEmpty();
    assertThat(newer.objectionTo(Preface.parse(older.line()).orElseThrow())).isEmpty();
  }

  @Test
  void theRangesDoNotOverlap_theObjectionNamesBoth() {
    assertThat(new Preface(2, 3, false, "self").objectionTo(Preface.parse("TENURE/1 a-1").get()))
        .hasValue(
            "a-1 speaks protocol version 1 and this build speaks 2-3, so they cannot share a cluster. "
                + OlderPeers.ADVICE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "3", "3-4", "3-5", "3-6", "6"})
  void peerRunsAnEarlierRelease_bothEndsRefuse_whateverFormatTheFolderHas(String versions) {
    Preface own = Preface.ofThisBuild("self", false).requiring(Formats.FIRST);
    Preface older = Preface.parse("TENURE/%s old".formatted(versions)).orElseThrow();

    assertThat(own.objectionTo(older).orElseThrow()).contains("Do not run ./tenure vouch");
    assertThat(older.objectionTo(own)).isPresent();
  }

  @Test
  void buildsOfOtherVersionsDial_onlyOneThatAlsoSpeaksOursIsHeard() throws Exception {
    NodeInfo self = MutualTlsTest.node("self", Role.STORE);
    NodeInfo other = MutualTlsTest.node("other", Role.STORE);
    var transport = new Transport(self, loops.next(), _ -> 0);
    BlockingQueue<Message> received = new LinkedBlockingQueue<>();
    transport.register(Address.host("self"), (_, message) -> received.add(message));
    transport.listen(Sockets.parse(self.getAddress()));
    int newest = Preface.NEWEST_VERSION;

    for (int version : new int[] {Preface.OLDEST_VERSION - 1, newest + 1}) {
      try (var peer = new RawPeer(self, "TENURE/" + version + " other")) {
        peer.greetAs(other).send(Echo.newBuilder().setSentNanos(version).build()).awaitHangUp();
      }
    }
    try (var peer = new RawPeer(self, new Preface(newest, newest + 1, false, "other").line())) {
      peer.greetAs(other).send(Echo.getDefaultInstance());

      assertThat(received.take()).isEqualTo(Echo.getDefaultInstance());
    }
  }

  @Test
  void aBuildOfVersionOneHangsUpWithoutAWord_whoeverDialledIsToldWhatThatMayMean()
      throws Exception {
    var transport = new Transport(MutualTlsTest.node("self", Role.EDGE), loops.next(), _ -> 0);
    try (var old = new ServerSocket(0)) {
      var met = transport.meet("127.0.0.1:" + old.getLocalPort());
      old.accept().close();

      assertThatThrownBy(met::get).hasMessageContaining("a release that is too old");
    }
  }
}
