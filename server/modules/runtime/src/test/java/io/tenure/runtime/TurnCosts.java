package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.quillroom.Board;
import io.tenure.quillroom.Chat;
import io.tenure.quillroom.Counter;
import io.tenure.runtime.scheduling.HostLoop;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The measurements in journal/running-object-code.md. Not a test: run it with the tests' class path
 * and one of turn, quillroom, memory, loop, virtual, checks or spinners.
 */
final class TurnCosts {
  private static final int ROUNDS = 7;
  private static final Arguments ADD_ONE = TestObject.body("{'by':1}");
  private static final ObjectType COUNTER = TestObject.typeOf(Counter.class);
  private static final String WORK =
      """
      public static class Work extends DurableObject {
        static final int[] NUMBERS = new Random(1).ints(10_000).toArray();
        public long sum() { long sum = 0; for (int n : NUMBERS) sum += n; return sum; }
        public int fibonacci() { return f(20); }
        static int f(int n) { return n < 2 ? n : f(n - 1) + f(n - 2); }
        public int words() {
          var counts = new HashMap<String, Integer>();
          for (int i = 0; i < 1_000; i++) counts.merge("w" + NUMBERS[i] % 50, 1, Integer::sum);
          return counts.size();
        }
        public void spin() { while (true) {} }
      }
      """;

  private interface Round {
    void run() throws Exception;
  }

  private TurnCosts() {}

  static void main(String[] arguments) throws Exception {
    try (var loop = new HostLoop("host")) {
      switch (arguments[0]) {
        case "turn" -> repeat("Counter.add", 300_000, new TestObject(COUNTER), "add", ADD_ONE);
        case "quillroom" -> quillroom();
        case "memory" -> memory();
        case "loop" -> schedule(loop);
        case "virtual" ->
            schedule(
                task ->
                    Thread.startVirtualThread(
                        () -> {
                          Outcome outcome = task.run(loop.nanoTime());
                          loop.execute(() -> task.finished(outcome, 0, loop.nanoTime()));
                        }));
        case "checks" -> checks();
        case "spinners" -> spinners(loop, Integer.parseInt(arguments[1]));
        default -> throw new IllegalArgumentException(arguments[0]);
      }
    }
  }

  /** Whole turns, from the arguments' JSON to the result's, of each type's usual calls. */
  private static void quillroom() throws Exception {
    repeat("Counter.add", 300_000, new TestObject(COUNTER), "add", ADD_ONE);
    var chat = TestObject.of(Chat.class);
    chat.state = stateWithoutEvents();
    String post = "{'text':'%s','author':'ada'}".formatted("a line of chat ".repeat(6));
    repeat("Chat.post", 100_000, chat, "post", TestObject.body(post));
    repeat("Chat.history of 50", 50_000, chat, "history", TestObject.body(""));
    var board = TestObject.of(Board.class);
    board.state = stateWithoutEvents();
    String put =
        "{'id':'s%d','shape':{'kind':'rect','x':10.5,'y':20,'w':100,'h':50,'fill':'#abc'}}";
    IntStream.range(0, 100)
        .forEach(i -> board.instance.run("put", TestObject.body(put.formatted(i)), board.state));
    repeat("Board.put", 100_000, board, "put", TestObject.body(put.formatted(0)));
    repeat("Board.snapshot of 100", 50_000, board, "snapshot", TestObject.body(""));
    var tally = TestObject.of(Tally.class);
    repeat("a plain class with a map of 100", 50_000, tally, "vote", TestObject.body(""));
  }

  private static MemoryState stateWithoutEvents() {
    return new MemoryState() {
      @Override
      public long emit(ByteString json) {
        return 1;
      }
    };
  }

  /** Has the dearest kind of value: one that is read back before it is stored. */
  public static final class Tally extends DurableObject {
    public static final class Votes {
      public int total;
      public Map<String, Long> byChoice = new HashMap<>();
    }

    private final Cell<Votes> votes = cell("votes", new Votes());

    public void vote() {
      Votes next = votes.get();
      next.byChoice.merge("choice " + next.total++ % 100, 1L, Long::sum);
      votes.set(next);
    }
  }

  /** Each object's next turn starts when its last has finished, as in the host. */
  private static void schedule(Turns turns) throws Exception {
    for (int objects : List.of(100, 1)) {
      measure(objects + " objects", 100_000, () -> chains(turns, objects, 100_000));
    }
  }

  private static void chains(Turns turns, int objects, int total) throws InterruptedException {
    var done = new CountDownLatch(objects);
    for (int i = 0; i < objects; i++) {
      chain(turns, new TestObject(COUNTER), total / objects, done);
    }
    done.await();
  }

  private static void chain(Turns turns, TestObject object, int left, CountDownLatch done) {
    Consumer<Outcome> next =
        left == 1 ? _ -> done.countDown() : _ -> chain(turns, object, left - 1, done);
    turns.run(
        "counter.add", () -> object.instance.run("add", ADD_ONE, object.state), next, () -> {});
  }

  private static void checks() throws Exception {
    Path jar = workJar();
    var plainLoader =
        new URLClassLoader(new URL[] {jar.toUri().toURL()}, DurableObject.class.getClassLoader());
    var plain = TestObject.of(plainLoader.loadClass("App$Work"));
    var woven = new TestObject(Application.load(List.of(jar)).type("work").orElseThrow());
    for (String method : List.of("sum", "fibonacci", "words")) {
      repeat(method + ", plain", 5_000, plain, method, TestObject.body(""));
      repeat(method + ", woven", 5_000, woven, method, TestObject.body(""));
    }
  }

  /** How long a counter's turns wait, one due every millisecond, while other objects spin. */
  private static void spinners(HostLoop loop, int count) throws Exception {
    ObjectType work = Application.load(List.of(workJar())).type("work").orElseThrow();
    measure("warm-up", 100_000, () -> chains(loop, 100, 100_000));
    var counter = new TestObject(COUNTER);
    var waits = new long[6_000];
    var done = new CountDownLatch(waits.length);
    for (int i = 0; i < count; i++) {
      loop.run("work.spin", () -> new TestObject(work).run("spin"), _ -> {}, () -> {});
    }
    long start = System.nanoTime();
    for (int i = 0; i < waits.length; i++) {
      int index = i;
      long due = start + Duration.ofMillis(i).toNanos();
      while (System.nanoTime() < due) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      Consumer<Outcome> record =
          _ -> {
            waits[index] = System.nanoTime() - due;
            done.countDown();
          };
      loop.run("counter.add", () -> counter.run("add", ADD_ONE), record, () -> {});
    }
    done.await();
    double[] millis = LongStream.of(waits).sorted().mapToDouble(nanos -> nanos / 1e6).toArray();
    System.out.printf(
        "%d spinning: p50 %.1f, p99 %.1f, worst %.1f ms%n",
        count, millis[3_000], millis[5_940], millis[5_999]);
  }

  private static void memory() {
    int count = 500_000;
    var instances = new ObjectType.Instance[count];
    var state = new MemoryState();
    long before = usedBytes();
    for (int i = 0; i < count; i++) {
      instances[i] = COUNTER.newInstance("shared name");
      instances[i].run("add", ADD_ONE, state);
    }
    System.out.println((usedBytes() - before) / List.of(instances).size() + " B for each counter");
  }

  private static long usedBytes() {
    IntStream.range(0, 3).forEach(_ -> System.gc());
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static Path workJar() throws Exception {
    return Jars.compile(Files.createTempDirectory("turn-costs"), "App", WORK);
  }

  private static void repeat(
      String label, int turns, TestObject object, String method, Arguments arguments)
      throws Exception {
    measure(
        label,
        turns,
        () -> {
          for (int i = 0; i < turns; i++) {
            object.instance.run(method, arguments, object.state);
          }
        });
  }

  private static void measure(String label, int turns, Round round) throws Exception {
    var wall = new ArrayList<Long>();
    var cpu = new ArrayList<Long>();
    for (int i = 0; i < 2 * ROUNDS; i++) {
      long cpuBefore = cpuNanos();
      long start = System.nanoTime();
      round.run();
      wall.add((System.nanoTime() - start) / turns);
      cpu.add((cpuNanos() - cpuBefore) / turns);
    }
    // The first half was warm-up.
    wall.subList(0, ROUNDS).clear();
    cpu.subList(0, ROUNDS).clear();
    wall.sort(null);
    cpu.sort(null);
    System.out.printf(
        "%s: median %d ns a turn, %d ns of CPU%n",
        label, wall.get(ROUNDS / 2), cpu.get(ROUNDS / 2));
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
