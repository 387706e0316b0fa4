package io.tenure.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.channel.EventLoopGroup;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Call;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.RaftMessage;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Between two nodes stands a relay that stops forwarding a connection once it has carried much. */
@Timeout(60)
class TrafficClassTest {
  private static final int RELAYED_BYTES = 64 << 10;
  private static final ByteString LARGE = ByteString.copyFrom(new byte[1 << 20]);

  private final EventLoopGroup loops = Sockets.newLoops("test", 2);
  private final BlockingQueue<Message> arrivals = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Semaphore jammed = new Semaphore(0);
  private ServerSocket relay;
  private Outbox outbox;

  @BeforeEach
  void connect() throws IOException {
    int farPort = FreePorts.next();
    relay = new ServerSocket(0);
    NodeInfo far = node("far", relay.getLocalPort());
    var receiver = new Transport(far, loops.next(), _ -> 0);
    receiver.register(Address.raft("far"), (_, message) -> arrivals.add(message));
    receiver.listen(Sockets.parse("127.0.0.1:" + farPort));
    Thread.ofPlatform().daemon().start(() -> relayTo(farPort));
    var sender = new Transport(node("near", FreePorts.next()), loops.next(), _ -> 0);
    sender.locate(far);
    outbox = sender.outbox(Address.raft("near"));
  }

  @AfterEach
  void stop() throws IOException {
    loops.shutdownGracefully(0, 1, SECONDS);
    relay.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void appendsPiecesAndCallsAreStuckInSockets_heartbeatsAndRepliesStillArrive() throws Exception {
    jam(append(LARGE));
    jam(piece());
    jam(Call.newBuilder().setArguments(LARGE).build());

    assertArrives(
        RaftMessage.newBuilder()
            .setCall(RaftMessage.Call.newBuilder().setKind(RaftMessage.Call.Kind.APPEND))
            .build());
    assertArrives(
        RaftMessage.newBuilder().setReply(RaftMessage.Reply.newBuilder().setId(1)).build());
  }

  @Test
  void appendsAndPiecesAreStuckInSockets_aTenancysRenewalStillArrives() throws Exception {
    jam(append(LARGE));
    jam(piece());

    assertArrives(Batch.newBuilder().setTenancy(1).setNumber(1).build());
  }

  @Test
  void piecesAreStuckInSockets_appendsStillArrive() throws Exception {
    jam(piece());

    assertArrives(append(ByteString.copyFromUtf8("small")));
  }

  private void jam(Message large) throws InterruptedException {
    outbox.send(Address.raft("far"), large);
    assertThat(jammed.tryAcquire(30, SECONDS)).as("it has a connection of its own").isTrue();
  }

  private void assertArrives(Message message) throws InterruptedException {
    outbox.send(Address.raft("far"), message);
    assertThat(arrivals.poll(30, SECONDS)).isEqualTo(message);
  }

  private static RaftMessage append(ByteString body) {
    return RaftMessage.newBuilder()
        .setCall(RaftMessage.Call.newBuilder().setHasEntries(true).setBody(body))
        .build();
  }

  private static RaftMessage piece() {
    RaftMessage.Builder message = RaftMessage.newBuilder();
    message.getCheckpointBuilder().getPieceBuilder().setData(LARGE);
    return message.build();
  }

  private void relayTo(int port) {
    try {
      while (true) {
        Socket caller = relay.accept();
        Socket callee = new Socket(caller.getInetAddress(), port);
        sockets.addAll(List.of(caller, callee));
        Thread.ofPlatform().daemon().start(() -> forward(caller, callee));
        Thread.ofPlatform().daemon().start(() -> forward(callee, caller));
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  private void forward(Socket from, Socket to) {
    byte[] buffer = new byte[4096];
    try {
      for (int total = 0, count; total < RELAYED_BYTES; total += count) {
        count = from.getInputStream().read(buffer);
        if (count < 0) {
          return;
        }
        to.getOutputStream().write(buffer, 0, count);
      }
      jammed.release();
    } catch (IOException _) {
      // The test is over.
    }
  }

  private static NodeInfo node(String id, int port) {
    return NodeInfo.newBuilder().setId(id).setRegion(id).setAddress("127.0.0.1:" + port).build();
  }
}
