package io.tenure.runtime;

import static io.tenure.runtime.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tenure.runtime.scheduling.HostLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Object code that never returns, or would take the process with it. */
@Timeout(60)
class RunawayTest {
  private static final String SOURCE =
      """
      public static class Runaway extends DurableObject {
        public void spin() { while (true) {} }
        public void doWhile() { long n = 1; do { n += 2; } while (n != 0); }
        public void catchAll() {
          while (true) { try { while (true) {} } catch (Throwable t) { continue; } }
        }
        public void spinInFinally() { try { spin(); } finally { while (true) {} } }
        public void holdLock() { synchronized (this) { while (true) {} } }
        public void recurse() { try { recurse(); } finally { recurse(); } }
        public void stream() { java.util.stream.Stream.generate(() -> 1).forEach(n -> {}); }
        public void sleep() throws Exception { Thread.sleep(Long.MAX_VALUE); }
        public void sleepAgain() {
          try { sleep(); } catch (Exception e) { try { Thread.sleep(99_999); } catch (Exception f) {} }
        }
        public int swallow() { try { spin(); } catch (Throwable t) {} return 1; }

        public void exit() { System.exit(3); }
        public void halt() { Runtime.getRuntime().halt(3); }
        public void exitByReference() { OptionalInt.of(3).ifPresent(System::exit); }
        public void haltByReference() { OptionalInt.of(3).ifPresent(Runtime.getRuntime()::halt); }
        public void load() { System.load(System.getProperty("java.home") + "/lib/" + System.mapLibraryName("le")); }
        public void loadByReference() { Optional.of("prefs").ifPresent(Runtime.getRuntime()::loadLibrary); }
        public void foreign() { java.lang.foreign.MemorySegment.NULL.reinterpret(8); }
        public int hugeArray() { return new long[Integer.MAX_VALUE].length; }

        public void hoard() { var all = new ArrayList<byte[]>(); while (true) all.add(new byte[999]); }
        public void work() throws Exception {
          System.out.println("working");
          for (int i = 0; i < 60; i++) Thread.sleep(10);
        }
        public void workOn() throws Exception { System.out.println("working"); sleep(); }
        public String ordinary(int n) {
          var text = new StringBuilder(n > 0 ? "+" : "-");
          for (int i : new int[n]) {
            try { text.append(switch (text.length()) { case 1 -> "a"; case 2 -> 1 / i; default -> 'c'; }); }
            catch (ArithmeticException e) { text.append('!'); }
          }
          return text.toString();
        }
      }
      """;

  @TempDir static Path folder;
  private static Path jar;
  private static ObjectType type;

  @AutoClose private final HostLoop loop = new HostLoop("host", Duration.ofMillis(150));

  @BeforeAll
  static void compile() throws IOException {
    jar = Jars.compile(folder, "App", SOURCE, "-g");
    type = Application.load(List.of(jar)).type("runaway").orElseThrow();
  }

  /** Runs one method in a process of its own, and prints the outcome. */
  static final class Child {
    static void main(String[] arguments) throws Exception {
      type = Application.load(List.of(Path.of(arguments[0]))).type("runaway").orElseThrow();
      try (var loop = new HostLoop("host", Duration.ofSeconds(2))) {
        System.out.println(call(loop, arguments[1]).get());
      }
    }
  }

  private static CompletableFuture<Outcome> call(HostLoop loop, String method) {
    var outcome = new CompletableFuture<Outcome>();
    loop.run(
        method,
        () -> new TestObject(type).run(method),
        outcome::complete,
        () -> outcome.cancel(false));
    return outcome;
  }

  private static Process startChild(String method) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-XX:+UseZGC",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            Child.class.getName(),
            jar.toString(),
            method)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  @Test
  void wovenCode_computesWhatItDidBefore() {
    assertThat(new TestObject(type).call("ordinary", "{'n':3}")).isEqualTo("'+a!c'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "spin",
        "doWhile",
        "catchAll",
        "spinInFinally",
        "holdLock",
        "recurse",
        "stream",
        "sleep",
        "sleepAgain",
        "swallow"
      })
  void endlessTurn_isStopped(String method) throws Exception {
    assertThat(call(loop, method).get())
        .isEqualTo(new Outcome.Harmed(method + " was stopped: it ran for more than 150 ms", false));
  }

  @Test
  void endlessTurnHasHardlyComputedByItsLimit_stillEarnsAStrike() throws Exception {
    try (var hasty = new HostLoop("hasty", Duration.ofMillis(20))) {
      assertThat(call(hasty, "spin").get()).isInstanceOf(Outcome.Harmed.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"exit", "halt", "exitByReference", "haltByReference"})
  void turnThatEndsTheProcess_failsInstead(String method) {
    assertThat(new TestObject(type).run(method)).asString().contains("may not end the process");
  }

  @ParameterizedTest
  @ValueSource(strings = {"load", "loadByReference"})
  void turnThatLoadsNativeCode_failsInstead(String method) {
    assertThat(new TestObject(type).run(method)).asString().contains("UnsatisfiedLinkError");
  }

  @Test
  void turnThatReachesForRawMemory_failsInstead() {
    assertThat(new TestObject(type).run("foreign")).asString().contains("NoClassDefFoundError");
  }

  @Test
  void hugeArray_failsBeforeItIsAllocated() {
    assertThat(new TestObject(type).run("hugeArray")).asString().contains("an array may not be");
  }

  @Test
  void turnThatCannotBeStopped_isAbandonedAtTheLowestPriority() throws Exception {
    var release = new Semaphore(0);
    var outcome = new CompletableFuture<Outcome>();
    var stuckThread = new CompletableFuture<Thread>();
    var niceness = new CompletableFuture<Integer>();
    loop.run(
        "stuck",
        () -> {
          stuckThread.complete(Thread.currentThread());
          release.acquireUninterruptibly();
          niceness.complete(nicenessOfThisThread());
          return returned("null");
        },
        outcome::complete,
        () -> outcome.cancel(false));

    assertThatThrownBy(outcome::get).isInstanceOf(CancellationException.class);
    release.release();
    await().until(() -> !stuckThread.get().isAlive());
    if (OS.LINUX.isCurrentOs()) {
      assertThat(niceness.get()).isEqualTo(19);
      assertThat(CompletableFuture.supplyAsync(RunawayTest::nicenessOfThisThread, loop).get())
          .isEqualTo(nicenessOfThisThread());
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void turnThatIsSlowWithoutComputing_keepsItsPriority() throws Exception {
    try (var patient = new HostLoop("patient", Duration.ofMinutes(1))) {
      var outcome = new CompletableFuture<Outcome>();
      patient.run(
          "work",
          () -> {
            new TestObject(type).call("work");
            return returned("" + nicenessOfThisThread());
          },
          outcome::complete,
          () -> {});
      assertThat(outcome.get()).isEqualTo(returned("" + nicenessOfThisThread()));
    }
  }

  @Test
  void turnThatHoardsMemory_isStoppedBeforeTheProcessRunsOut() throws Exception {
    Process child = startChild("hoard");
    assertThat(child.inputReader().readLine()).contains("hoard was stopped");
    assertThat(child.waitFor()).isZero();
  }

  @Test
  @EnabledOnOs({OS.LINUX, OS.MAC})
  void processFrozenPastTheLimit_doesNotBlameTheTurn() throws Exception {
    Process child = startChild("work");
    try {
      assertThat(child.inputReader().readLine()).isEqualTo("working");
      String freeze = "sleep 0.1; kill -STOP $0; sleep 2.5; kill -CONT $0";
      assertThat(new ProcessBuilder("sh", "-c", freeze, "" + child.pid()).start().waitFor())
          .isZero();
      assertThat(child.inputReader().readLine()).startsWith("Returned");
    } finally {
      child.destroyForcibly();
    }
  }

  @Test
  @EnabledOnOs({OS.LINUX, OS.MAC})
  void freezesAddUpToTheLimit_theTurnIsStoppedWithoutAStrikeOrAnAttempt() throws Exception {
    Process child = startChild("workOn");
    try {
      assertThat(child.inputReader().readLine()).isEqualTo("working");
      String freezes =
          "for i in $(seq 20); do kill -STOP $0; sleep 0.15; kill -CONT $0; sleep 0.01; done";
      new ProcessBuilder("sh", "-c", freezes, "" + child.pid()).start().waitFor();
      assertThat(child.inputReader().readLine())
          .startsWith("Unavailable")
          .contains("was stopped", "isAttempt=false");
    } finally {
      child.destroyForcibly();
    }
  }

  private static int nicenessOfThisThread() {
    Thread.interrupted();
    try {
      String stat = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    } catch (IOException _) {
      return 0;
    }
  }
}
