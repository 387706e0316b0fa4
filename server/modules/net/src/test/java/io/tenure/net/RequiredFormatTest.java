package io.tenure.net;

import static io.tenure.wire.Formats.FIRST;
import static io.tenure.wire.Formats.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.wire.Address;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node has a link with a build of one format when its cluster requires the next. */
class RequiredFormatTest {
  private static final Address HOST = Address.host("self");

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final Transport transport =
      new Transport(node("self", Role.HOST), loop.eventLoop(), _ -> 0);
  private final Inbox inbox = new Inbox();
  private final List<Integer> saved = new ArrayList<>();
  private EmbeddedChannel old;

  @BeforeEach
  void connectOldPeer() {
    transport.belongTo("ours");
    transport.register(HOST, inbox);
    transport.requiredFormat.resume(FIRST, saved::add);
    old = connect(Preface.NEWEST_VERSION - 1, hello("old", Role.STORE));
  }

  @Test
  void formatRises_theOldPeerIsHeardNoLonger() {
    ping(old);
    assertThat(inbox.messages).hasSize(1);

    transport.requiredFormat.raise(NEWEST);
    ping(old);

    assertThat(inbox.messages).hasSize(1);
    assertThat(old.isOpen()).isFalse();
    assertThat(saved).containsExactly(NEWEST);
  }

  @Test
  void formatRises_theOldPeerIsSentNothing_andANewOneIsToldFirst() {
    EmbeddedChannel fresh = connect(Preface.NEWEST_VERSION, hello("fresh", Role.EDGE));

    transport.requiredFormat.raise(NEWEST);
    transport.outbox(HOST).send(Address.host("old"), Ping.getDefaultInstance());
    transport.outbox(HOST).send(Address.host("fresh"), Ping.getDefaultInstance());
    loop.runPendingTasks();

    assertThat(received(old)).isEmpty();
    assertThat(received(fresh)).containsExactly(transport.hello(), Ping.getDefaultInstance());
    assertThat(transport.hello().getRequiredFormat()).isEqualTo(NEWEST);
  }

  @Test
  void storeKnowsTheFormatFirst_itRisesBeforeThatStoreIsHeard() {
    var formatsAtReceipt = new ArrayList<Integer>();
    transport.register(HOST, (_, _) -> formatsAtReceipt.add(transport.requiredFormat.get()));

    ping(connect(Preface.NEWEST_VERSION, hello("store", Role.STORE).setRequiredFormat(NEWEST)));

    assertThat(formatsAtReceipt).containsExactly(NEWEST);
  }

  @Test
  void edgeOrStrangerNamesAFormat_orNobodySupportsIt_nothingChanges() {
    int version = Preface.NEWEST_VERSION;
    ping(connect(version, hello("edge", Role.EDGE).setRequiredFormat(NEWEST)));
    ping(connect(version, hello("stranger", Role.STORE).clearCluster().setRequiredFormat(NEWEST)));
    ping(connect(version, hello("later", Role.STORE).setRequiredFormat(NEWEST + 1)));

    assertThat(saved).isEmpty();
    assertThat(transport.requiredFormat.get()).isEqualTo(FIRST);
  }

  private EmbeddedChannel connect(int newestVersion, Hello.Builder hello) {
    var channel = new EmbeddedChannel(new Connection(transport, null));
    channel.attr(PrefaceExchange.PEER_LINE).set("TENURE/3-%d peer".formatted(newestVersion));
    channel.writeInbound(Frame.of(hello.build()));
    assertThat(received(channel)).hasOnlyElementsOfType(Hello.class);
    return channel;
  }

  private static void ping(EmbeddedChannel channel) {
    channel.writeInbound(new Frame(HOST.mailbox(), 0, Ping.getDefaultInstance()));
  }

  private static List<Message> received(EmbeddedChannel channel) {
    List<Message> messages = new ArrayList<>();
    for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
      messages.add(Frame.readFrom(bytes, Frame.MAX_BODY_BYTES).message());
      bytes.release();
    }
    return messages;
  }

  private static Hello.Builder hello(String id, Role role) {
    return Hello.newBuilder()
        .setStartedMillis(1)
        .setNode(node(id, role))
        .setProcess(1)
        .setCluster("ours");
  }

  private static NodeInfo node(String id, Role role) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion("a")
        .setAddress("127.0.0.1:1")
        .addRoles(role)
        .build();
  }
}
