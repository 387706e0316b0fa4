package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.scheduling.HostLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a turn that was stopped, or that overflowed its stack, leaves for other objects. */
@Timeout(60)
class AftermathTest {
  private static final String SOURCE =
      """
      enum Status { DONE, FAILED }
      static class Loan implements AutoCloseable {
        static final Semaphore FREE = new Semaphore(1);
        Loan() throws InterruptedException { FREE.acquire(); }
        public void close() { for (int i = 0; i < 1; i++) FREE.release(); }
      }
      static class Fragile {
        static int depth = Thread.currentThread().getName().equals("deep") ? dive() : 1;
        static int dive() { return dive() + 1; }
      }
      static class Faulty { static int n = Integer.parseInt("x"); }
      record Tick() implements Effect {
        public Object run(Context context) throws Exception { context.emit(1); return Status.values().length; }
      }
      public static class Job extends DurableObject {
        public int free() { return Loan.FREE.availablePermits(); }
        public void sleep() throws Exception { try (var _ = new Loan()) { Thread.sleep(99_999); } }
        public void spin() throws Exception { try (var _ = new Loan()) { while (true) {} } }
        public void query() throws Exception {
          try (var _ = new Loan()) {
            sql().execute("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT json(i) FROM n) SELECT max(i) FROM n");
          }
        }
        public void resist() throws Exception {
          try (var _ = new Loan()) { while (true) { try { while (true) {} } catch (Throwable t) {} } }
        }
        public Object note() { try { Thread.sleep(99_999); return 0; } catch (Exception e) { return Status.DONE; } }
        public String status() { return Status.FAILED.name(); }
        public int fragile() { return Fragile.depth; }
        public int faulty() { return Faulty.n; }
        public void shared() {
          var error = new NoClassDefFoundError("Could not initialize class java.util.Formatter");
          error.initCause(new StackOverflowError());
          throw error;
        }
      }
      """;

  @TempDir static Path folder;
  private static Path jar;

  private final Application application = Application.load(List.of(jar));
  private final ObjectType type = application.type("job").orElseThrow();

  @AutoClose private final HostLoop loop = new HostLoop("host", Duration.ofMillis(500));

  @BeforeAll
  static void compile() throws IOException {
    jar = Jars.compile(folder, "App", SOURCE, "-g");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sleep", "spin", "query"})
  void stoppedTurn_givesBackWhatItBorrowed(String method) throws Exception {
    call("free");
    stop(method);
    mendIfDamaged();
    assertThat(call("free")).isEqualTo("1");
  }

  @Test
  void stoppedTurnIsTheFirstToUseAClass_othersCanUseIt() throws Exception {
    stop("note");
    mendIfDamaged();
    assertThat(call("status")).isEqualTo("'FAILED'");
  }

  @Test
  void turnThatOutlastsItsGrace_hasTheCodeLoadedAfresh() throws Exception {
    stop("resist");
    assertThat(application.isDamaged()).isTrue();
    application.reloadSparingEffects();
    assertThat(application.isDamaged()).isFalse();
    assertThat(call("free")).isEqualTo("1");
  }

  @Test
  void classThatAnOverflowBroke_isLoadedAfresh_andCallsMayBeRetriedMeanwhile() throws Exception {
    Thread.ofPlatform().name("deep").start(() -> new TestObject(type).run("fragile")).join();
    assertThat(new TestObject(type).run("fragile")).isInstanceOf(Outcome.Unavailable.class);
    mendIfDamaged();
    assertThat(call("fragile")).isEqualTo("1");
    assertThat(application.brokenSharedClass()).isEmpty();
  }

  @Test
  void classWhoseInitialiserHasABug_justFailsItsCalls() {
    new TestObject(type).run("faulty");
    assertThat(new TestObject(type).run("faulty")).isInstanceOf(Outcome.Failed.class);
    assertThat(application.isDamaged()).isFalse();
  }

  @Test
  void brokenClassThatIsNotTheJars_isReported() {
    assertThat(new TestObject(type).run("shared")).isInstanceOf(Outcome.Unavailable.class);
    assertThat(application.brokenSharedClass()).contains("java.util.Formatter");
  }

  @Test
  void effectThatRunsDuringSuchAReload_isNotStopped() {
    var effect = new Outgoing.Effect("key", "App$Tick", TestObject.body("{}").json());
    var run = new EffectRun("job/a", effect, 1, _ -> application.reloadSparingEffects());
    assertThat(type.runEffect(run)).isEqualTo(TestObject.returned("2"));
  }

  /** As a host does. On a busy machine, any turn may outlast its grace. */
  private void mendIfDamaged() {
    if (application.isDamaged()) {
      application.reloadSparingEffects();
    }
  }

  private String call(String method) {
    return new TestObject(type).call(method);
  }

  private void stop(String method) throws Exception {
    var ended = new CompletableFuture<Object>();
    loop.run(
        method,
        () -> new TestObject(type).run(method),
        ended::complete,
        () -> ended.complete("it was stopped, or rather abandoned"));
    assertThat(ended.get()).asString().contains("was stopped");
  }
}
