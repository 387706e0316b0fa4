package io.tenure.edge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.sun.management.ThreadMXBean;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.edge.routing.Hint;
import io.tenure.edge.routing.Hints;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.CallBody;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Echo;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The measurements in journal/flat-calls.md: one lane's routing, with nothing else running. Not a
 * test: run it with the tests' class path and the number of calls in a pass. Half of the calls come
 * from sockets. Each is answered 35 passes later, and the processor's own caches are swept before
 * each stage, as a host's turns and the kernel would sweep them.
 */
final class EdgeCosts {
  private static final int OBJECTS = 400_000;
  private static final int SOCKETS = 12_000;
  private static final int PASSES_UNTIL_REPLY = 35;
  private static final int CALLS_PER_ROUND = 100_000;
  private static final int NAME_BYTES = 24;
  private static final Address HOST = Address.host("host");
  private static final Address LANE = Address.edgeLane("edge", 0);
  private static final ByteString ARGUMENTS = ByteString.copyFromUtf8("{\"by\":1}");
  private static final byte[] KEY = "01a3185c-5000-7962-9c70-61a43b90b242".getBytes(UTF_8);
  private static final byte[] ADD = "add".getBytes(UTF_8);
  private static final byte[] GET = "get".getBytes(UTF_8);

  /** A connection, which has left the cache as well by the time of its answer. */
  private static final class Connection implements Answerable, Subscriber {
    final Client client = new Client();
    RoomMember seat;

    @SuppressWarnings("unused") // Written so that an answer touches its connection.
    long answers;

    @Override
    public void answer(long tag, Result result) {
      answers += result.code() == Code.OK ? 1 : 0;
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public void joined(long number) {}

    @Override
    public void refused(Result why) {}

    @Override
    public void event(Event event) {}

    @Override
    public void reset(long number) {}

    @Override
    public void stranded() {}
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final ManualLoop loop = new ManualLoop();
  private final Hints hints = new Hints(2_000_000);
  private final List<Message> sent = new ArrayList<>();
  private final Lane lane = new Lane(context(), hints, Budgets.ofHeap());
  private final Connection[] connections = new Connection[SOCKETS];
  private final Queue<List<Message>> replies = new ArrayDeque<>();
  private final CallBody.Writer writer = new CallBody.Writer();
  private final long[] sweep = new long[(2 << 20) / Long.BYTES];
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private long sendingNanos;
  private long answeringNanos;
  private long allocatedBytes;

  private EdgeCosts() {}

  public static void main(String[] arguments) {
    var costs = new EdgeCosts();
    costs.fill();
    for (int round = 0; round < 8; round++) {
      costs.round(Integer.parseInt(arguments[0]));
    }
    long answers = Stream.of(costs.connections).mapToLong(it -> it.answers).sum();
    System.out.printf("%d calls were answered with OK%n", answers);
  }

  private void fill() {
    for (int i = 0; i < OBJECTS; i++) {
      hints.learn(hints.keyOf(nameOf(i)), new Hint(2, HOST.node(), 1, 1));
    }
    for (int i = 0; i < SOCKETS; i++) {
      connections[i] = new Connection();
      connections[i].seat = lane.join(nameOf(i), "", OptionalLong.empty(), connections[i]);
      loop.runFor(0);
      lane.receiveAll(HOST, repliesToSent());
    }
    loop.runFor(10);
  }

  private void round(int callsPerPass) {
    sendingNanos = 0;
    answeringNanos = 0;
    allocatedBytes = 0;
    int passes = CALLS_PER_ROUND / callsPerPass;
    for (int i = 0; i < passes; i++) {
      pass(callsPerPass);
    }
    double calls = passes * callsPerPass;
    System.out.printf(
        "a call: %.0f ns to send, %.0f ns to answer, %.0f B%n",
        sendingNanos / calls, answeringNanos / calls, allocatedBytes / calls);
  }

  private void pass(int calls) {
    var names = new StringBuilder();
    for (int i = 0; i < calls; i++) {
      names.append(nameOf(random.nextInt(OBJECTS)));
    }
    byte[] input = names.toString().getBytes(UTF_8);
    sendingNanos += timed(() -> send(input, calls));
    replies.add(repliesToSent());
    List<Message> due = replies.size() > PASSES_UNTIL_REPLY ? replies.remove() : List.of();
    answeringNanos +=
        timed(
            () -> {
              lane.receiveAll(HOST, due);
              loop.runFor(1);
            });
  }

  private void send(byte[] names, int calls) {
    for (int i = 0; i < calls; i++) {
      Connection from = connections[random.nextInt(SOCKETS)];
      boolean isRead = random.nextInt(5) < 2;
      writer.method(isRead ? GET : ADD, 0, 3).key(KEY, 0, isRead ? 0 : KEY.length);
      writer.arguments(isRead ? ByteString.EMPTY : ARGUMENTS);
      if (random.nextBoolean()) {
        from.seat.call(writer, from, i);
      } else {
        CallBody body = writer.object(names, i * NAME_BYTES, (i + 1) * NAME_BYTES).toBody();
        lane.call(from.client, new Invocation(body, isRead), from, i);
      }
    }
    loop.runFor(0);
  }

  private long timed(Runnable stage) {
    for (int i = 0; i < sweep.length; i += Long.BYTES) {
      sweep[i]++;
    }
    long bytesBefore = threads.getCurrentThreadAllocatedBytes();
    long beganNanos = System.nanoTime();
    stage.run();
    long nanos = System.nanoTime() - beganNanos;
    allocatedBytes += threads.getCurrentThreadAllocatedBytes() - bytesBefore;
    return nanos;
  }

  private List<Message> repliesToSent() {
    List<Message> answers = new ArrayList<>();
    for (Message message : sent) {
      if (message instanceof Call call) {
        Reply.Builder reply = Reply.newBuilder().setId(call.getId()).setStatus(Status.OK);
        if (call.hasSubscribe()) {
          reply.setSubscribed(true).addAllReadOnlyMethods(List.of("get"));
        }
        answers.add(reply.setTenancy(1).setEpoch(1).build());
      } else if (message instanceof Echo) {
        // Otherwise the lane would take itself for late.
        loop.execute(() -> lane.receive(LANE, message));
      }
    }
    sent.clear();
    return answers;
  }

  private static String nameOf(int object) {
    return "counter/mfx3k2a9-" + (1_000_000 + object);
  }

  private Context context() {
    Group.Builder shard = Group.newBuilder().setId(2).setKind(Group.Kind.SHARD).setFounded(true);
    var layout =
        new Layout(
            ClusterMap.newBuilder()
                .addNodes(NodeInfo.newBuilder().setId(HOST.node()))
                .addGroups(Group.newBuilder().setId(1).setKind(Group.Kind.PARTITION))
                .addGroups(shard.addMembers("store").addHosts(HOST.node()))
                .build());
    return new Context(
        NodeInfo.getDefaultInstance(),
        LANE,
        loop,
        (_, message) -> sent.add(message),
        new SplittableRandom(1),
        () -> layout,
        new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
  }
}
