package io.tenure.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tenure.fuzz.Logged;
import io.tenure.fuzz.Piece;
import io.tenure.fuzz.Wire;
import io.tenure.raft.core.Calls;
import io.tenure.wire.Address;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import io.tenure.wire.RaftMessage;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Any bytes on the node-to-node port, both from a stranger and after a sound hello. At worst they
 * close their own connection, and how they are split changes nothing.
 */
public final class LinkFuzzer {
  private static final Address MAILBOX = Address.raft("self");

  private record Outcome(List<Message> delivered, boolean isOpen) {}

  private LinkFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    List<byte[]> pieces = Piece.of(input).stream().map(Piece::bytes).toList();
    var whole = new ByteArrayOutputStream();
    pieces.forEach(whole::writeBytes);
    String log =
        Logged.complaintsDuring(
            () -> {
              for (byte[] start : List.of(new byte[0], greeting("peer"))) {
                assertThat(send(start, pieces))
                    .isEqualTo(send(start, List.of(whole.toByteArray())));
              }
            });
    assertThat(log.lines())
        .filteredOn(line -> line.contains("] WARN ") || line.contains("] ERROR "))
        .allMatch(
            line ->
                line.contains("] WARN Connection - ")
                    || line.contains("] WARN RefusalLog - ")
                    || line.contains("Turning away"));
  }

  private static Outcome send(byte[] start, List<byte[]> pieces) {
    var caller = new Wire();
    var bystander = new Wire();
    var transport = new Transport(node("self"), caller.channel.eventLoop(), _ -> 0);
    transport.belongTo("ours");
    List<Message> delivered = new ArrayList<>();
    transport.register(MAILBOX, (_, message) -> delivered.add(message));
    accept(bystander, transport).send(greeting("bystander"));
    accept(caller, transport).send(start);

    pieces.forEach(caller::send);
    var outcome = new Outcome(List.copyOf(delivered), caller.channel.isOpen());
    caller.hangUp();

    outcome.delivered().forEach(LinkFuzzer::checkDecoded);
    bystander.send(encoded(Ping.getDefaultInstance()));
    assertThat(delivered).hasSize(outcome.delivered().size() + 1);
    bystander.hangUp();
    return outcome;
  }

  private static Wire accept(Wire wire, Transport transport) {
    wire.channel.pipeline().addLast(transport.pipeline(null));
    wire.channel.pipeline().fireChannelActive();
    return wire;
  }

  private static void checkDecoded(Message message) {
    ByteBuf again = Unpooled.wrappedBuffer(encoded(message));
    assertThat(Frame.readFrom(again, Frame.MAX_BODY_BYTES).message()).isEqualTo(message);
    if (message instanceof RaftMessage raft) {
      try {
        Calls.check(raft.getCall());
      } catch (IllegalArgumentException _) {
        // The one exception that a replica expects, and answers with a refusal.
      }
    }
  }

  private static byte[] greeting(String id) {
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes((Preface.ofThisBuild(id, false).line() + "\n").getBytes(US_ASCII));
    bytes.writeBytes(encoded(Hello.newBuilder().setStartedMillis(1).setNode(node(id)).build()));
    return bytes.toByteArray();
  }

  private static byte[] encoded(Message message) {
    ByteBuf out = Unpooled.buffer();
    new Frame(MAILBOX.mailbox(), 0, message).writeTo(out);
    return ByteBufUtil.getBytes(out);
  }

  private static NodeInfo node(String id) {
    return NodeInfo.newBuilder().setId(id).setRegion("a").setAddress("127.0.0.1:1").build();
  }
}
