package io.tenure.system.apps;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Each test asks a node to hold more than its heap. An object that is busy must not notice. */
@Order(2)
class SmallHeapTest {
  private static final int LARGE = 900_000;
  private static final int MORE_THAN_FIT = 350;

  @AutoClose private final Cluster cluster;
  private final Client edge;
  private final List<Socket> rude = new ArrayList<>();
  private volatile boolean done;
  private CompletableFuture<Void> bystander;

  SmallHeapTest() throws IOException {
    Path folder = Clusters.emptyFolder("small-heap");
    Path jar = TestJars.write(folder.resolve("glutton.jar"), Map.of(), Glutton.class);
    // The other tests do without the reserve. Here it is at its boldest: half of the heap.
    String reserve = "--jvm-option=-Dtenure.heapReserveMib=512";
    cluster = Clusters.startIn(folder, "--app=" + jar, "--jvm-option=-Xmx256m", reserve);
    edge = cluster.edge("a");
  }

  @BeforeEach
  void keepAnObjectBusy() {
    cluster.restartTheDead();
    cluster.awaitLeadersAtHome();
    Name busy = Name.fresh("glutton");
    long epoch = edge.insist(post(busy, "eat", "{}")).epoch();
    done = false;
    Runnable meals =
        () -> {
          for (int meal = 2; !done; meal++) {
            Reply reply = edge.insist(post(busy, "eat", "{}"));
            assertThat(reply.value().intValue()).isEqualTo(meal);
            assertThat(reply.epoch()).as("the busy object's epoch").isEqualTo(epoch);
            Patience.letPass(Duration.ofMillis(20));
          }
        };
    bystander = CompletableFuture.runAsync(meals, Thread::startVirtualThread);
  }

  @AfterEach
  void assertNoHarmDone() throws IOException {
    for (Socket socket : rude) {
      socket.close();
    }
    rude.clear();
    done = true;
    assertThat(cluster.nodes()).allMatch(Node::isAlive);
    bystander.join();
  }

  @Test
  void moreStateThanFits_idleObjectsMakeRoomAndComeBackWhole() {
    List<Name> gluttons = fresh(MORE_THAN_FIT);
    for (Name glutton : gluttons) {
      assertThat(edge.send(store(glutton)).value().intValue()).isEqualTo(LARGE);
    }
    assertThat(metric("tenure_host_memory_bytes"))
        .isLessThan(1.1 * metric("tenure_host_memory_budget_bytes"));
    assertThat(metric("tenure_host_hibernations_total")).isPositive();

    assertRightOrRefused(gluttons, glutton -> glutton.get("weigh"), "" + LARGE);
    assertRightOrRefused(gluttons, glutton -> glutton.get("fetch"), '"' + "x".repeat(LARGE) + '"');
  }

  @Test
  void objectsKeepMoreInPlainFieldsThanFits_theirInstancesAreDropped() {
    for (Name glutton : fresh(MORE_THAN_FIT * 3)) {
      edge.send(post(glutton, "fatten", "{\"bytes\": " + LARGE / 3 + "}")).value();
    }
  }

  @Test
  void manyLargeBodiesAtOnce_eachIsStoredOrRefused() {
    String body = "{\"times\": 1, \"food\": \"" + "x".repeat(LARGE) + "\"}";
    List<Name> gluttons = fresh(MORE_THAN_FIT);

    List<Reply> replies =
        assertRightOrRefused(gluttons, glutton -> post(glutton, "store", body), "" + LARGE);

    for (int i = 0; i < gluttons.size(); i++) {
      assertThat(edge.insist(gluttons.get(i).get("weigh")).value().intValue())
          .isEqualTo(replies.get(i).isOk() ? LARGE : 0);
    }
  }

  @Test
  void clientsNeverFinishTheirBodies_theyMakeWayForOneThatDoes() throws IOException {
    String start = "POST /v1/objects/glutton/x/eat HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n";
    sendRudely(start + " ".repeat(LARGE));

    String body = "{" + " ".repeat(LARGE) + "}";
    assertThat(edge.insist(post(Name.fresh("glutton"), "eat", body)).value().intValue()).isOne();
  }

  @Test
  void clientsNeverReadTheirAnswers_theyAreCutOff() throws IOException {
    Name glutton = Name.fresh("glutton");
    edge.send(store(glutton)).value();

    double shedBefore = metric("tenure_edge_connections_shed");

    // Several each, since the kernel takes the first few. Unlike GETs, they share no answer.
    String fetch = "POST " + glutton.path() + "/fetch HTTP/1.1\r\nContent-Length: 0\r\n\r\n";
    for (int i = 0; i < MORE_THAN_FIT; i++) {
      connect();
    }

    // A busy node refuses most of the requests, and refusals are too small to fill its memory.
    Patience.await("some to be cut off")
        .until(
            () -> {
              sendToAllRude(fetch.repeat(8));
              Patience.letPass(Duration.ofSeconds(1));
              return metric("tenure_edge_connections_shed") > shedBefore;
            });
    Patience.await("room for a client that reads")
        .until(() -> edge.send(glutton.get("fetch")).isOk());
    assertThat(edge.insist(glutton.get("weigh")).value().intValue()).isEqualTo(LARGE);
  }

  @Test
  void socketsNeverFinishTheirFrames_theyAreCutOffAndOthersCarryOn() throws IOException {
    Name room = Name.fresh("glutton");
    double shedBefore = metric("tenure_edge_connections_shed");
    // A masked text frame of a million bytes, less its end.
    var frame = ByteBuffer.allocate(LARGE).putShort((short) 0x81ff).putLong(1_000_000);
    try (var polite = edge.open(room)) {
      for (int i = 0; i < MORE_THAN_FIT; i++) {
        Socket socket = upgrade(room);
        try {
          socket.getOutputStream().write(frame.array());
        } catch (IOException _) {
          // It was cut off sooner than it could send.
        }
      }

      assertThat(metric("tenure_edge_connections_shed")).isGreaterThan(shedBefore);
      polite.call(1, "eat", "{}");
      assertThat(polite.nextAnswer().required("value").intValue()).isOne();
    }
  }

  @Test
  void aCrowdOfSocketsAsksForOneLargeResultAndReadsNothing_othersAreStillServed()
      throws IOException {
    Name glutton = Name.fresh("glutton");
    edge.insist(store(glutton)).value();
    for (int i = 0; i < 2 * MORE_THAN_FIT; i++) {
      upgrade(glutton);
    }

    for (Socket socket : rude) {
      socket.getOutputStream().write(frame("{\"t\":\"call\",\"id\":1,\"method\":\"fetch\"}"));
    }

    Patience.letPass(Duration.ofSeconds(2));
    assertThat(edge.insist(glutton.get("weigh")).value().intValue()).isEqualTo(LARGE);
  }

  @Test
  void aKeyWithALargeResultIsRepeatedByACrowd_eachGetsTheResultOrIsRefused() {
    Name glutton = Name.fresh("glutton");
    Call feast = post(glutton, "feast", "{\"bytes\": " + LARGE + "}");
    edge.insist(feast).value();
    // By then the host has forgotten the result, and has to ask storage for it.
    Patience.letPass(Duration.ofSeconds(3));

    var repeats = Stream.generate(() -> edge.sendAsync(feast)).limit(2 * MORE_THAN_FIT).toList();

    assertThat(repeats)
        .map(CompletableFuture::join)
        .anyMatch(Reply::isOk)
        .allMatch(
            reply ->
                reply.isOk()
                    ? reply.body().length() == LARGE + 2
                    : reply.json().required("retryable").booleanValue());
    assertThat(edge.insist(post(glutton, "eat", "{}")).value().intValue()).isEqualTo(2);
  }

  /** A short text frame, with a mask of zeros. */
  private static byte[] frame(String text) {
    ByteBuffer frame = ByteBuffer.allocate(6 + text.length());
    return frame
        .put((byte) 0x81)
        .put((byte) (0x80 | text.length()))
        .putInt(0)
        .put(text.getBytes(US_ASCII))
        .array();
  }

  private Socket upgrade(Name room) throws IOException {
    String request =
        "GET %s HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n".formatted(room.path())
            + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    Socket socket = connect();
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    assertThat(socket.getInputStream().readNBytes(12)).asString(US_ASCII).endsWith("101");
    return socket;
  }

  private Socket connect() throws IOException {
    var socket = new Socket();
    rude.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(edge.url().getHost(), edge.url().getPort()));
    return socket;
  }

  private void sendToAllRude(String text) {
    for (Socket socket : rude) {
      try {
        socket.getOutputStream().write(text.getBytes(US_ASCII));
      } catch (IOException _) {
        // It has been cut off.
      }
    }
  }

  private void sendRudely(String text) throws IOException {
    double shedBefore = metric("tenure_edge_connections_shed");
    for (int i = 0; i < MORE_THAN_FIT; i++) {
      connect().getOutputStream().write(text.getBytes(US_ASCII));
    }
    Patience.await("some to be shed")
        .until(() -> metric("tenure_edge_connections_shed") > shedBefore);
  }

  private List<Reply> assertRightOrRefused(
      List<Name> names, Function<Name, Call> call, String right) {
    var sent = names.stream().map(call).map(edge::sendAsync).toList();
    List<Reply> replies = sent.stream().map(CompletableFuture::join).toList();
    for (Reply reply : replies) {
      if (reply.isOk()) {
        assertThat(reply.body().equals(right)).as("the answer is right").isTrue();
      } else {
        assertThat(reply.status()).as("%s", reply).isEqualTo(429);
        assertThat(reply.json().required("applied").stringValue()).isEqualTo("no");
      }
    }
    System.out.printf(
        "%d of %d served%n", replies.stream().filter(Reply::isOk).count(), replies.size());
    assertThat(replies).anyMatch(Reply::isOk);
    return replies;
  }

  private double metric(String name) {
    return cluster.region("a").getFirst().metric(name);
  }

  private static List<Name> fresh(int count) {
    return Stream.generate(() -> Name.fresh("glutton")).limit(count).toList();
  }

  private static Call store(Name glutton) {
    return post(glutton, "store", "{\"food\": \"x\", \"times\": " + LARGE + "}");
  }

  private static Call post(Name glutton, String method, String arguments) {
    return glutton.post(method, arguments).withKey(Keys.timed());
  }
}
