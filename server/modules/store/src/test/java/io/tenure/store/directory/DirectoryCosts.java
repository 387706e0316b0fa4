package io.tenure.store.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.group.Machine;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Question;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;

/**
 * The measurements in journal/finding-objects.md: one partition's leader on a real table, with no
 * Raft and no network. Not a test: run it with the tests' class path, an empty folder and the
 * number of names.
 */
final class DirectoryCosts {
  private static final int BUNCH = 100;
  private static final Address ASKER = Address.host("asker");
  private static final List<String> TYPES = List.of("counter", "chat", "board");

  private final ManualLoop loop = new ManualLoop();
  private final Queue<ByteString> proposed = new ArrayDeque<>();
  private final Semaphore answers = new Semaphore(0);
  private final Partition partition;
  private long index;

  private DirectoryCosts(RocksTable table) {
    partition = new Partition(new Machine.Parts(1, "self", table, proposed::add, loop, this::sent));
    partition.leaderChanged("self", 1);
  }

  static void main(String[] arguments) {
    Path folder = Path.of(arguments[0]);
    int names = Integer.parseInt(arguments[1]);
    var random = new SplittableRandom(1);
    Question.Plain plain = Question.Plain.getDefaultInstance();
    try (var rocks = new Rocks(folder, 512 << 20);
        RocksTable table = RocksTable.open(rocks, folder.resolve("table"))) {
      var costs = new DirectoryCosts(table);
      costs.time("create", names, i -> about(i).setCreateHome(2));
      costs.time("hit", 1_000_000, _ -> about(random.nextInt(names)).setFindHome(plain));
      costs.time("miss", 1_000_000, i -> about(names + i).setFindHome(plain));
    }
  }

  private static Question.Builder about(int name) {
    // Scrambled, as names from many clients are.
    String number = Integer.toUnsignedString(name * 0x9e3779b1);
    return Question.newBuilder().setObject(TYPES.get(name % TYPES.size()) + "/room-" + number);
  }

  private void time(String what, int count, IntFunction<Question.Builder> questions) {
    Duration before = cpu();
    for (int i = 0; i < count; i += BUNCH) {
      for (int j = 0; j < BUNCH; j++) {
        partition.receive(ASKER, questions.apply(i + j).build());
      }
      loop.runFor(5);
      while (!proposed.isEmpty()) {
        partition.apply(++index, proposed.remove());
      }
      answers.acquireUninterruptibly(BUNCH);
    }
    System.out.printf("%s: %.1f us of CPU%n", what, cpu().minus(before).toNanos() / 1e3 / count);
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private void sent(Address to, Message message) {
    if (to.equals(ASKER) && message instanceof Answer) {
      answers.release();
    }
  }
}
