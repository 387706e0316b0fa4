package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.sandbox.StopCheck;
import io.tenure.runtime.scheduling.HostLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Arrays whose size a caller chooses, and whose making cannot be stopped. */
@Timeout(60)
class LargeAllocationTest {
  private static final String SOURCE =
      """
      public static class Sizes extends DurableObject {
        public Object square(int n) { return new long[n][n].length; }
        public Object empties(int n) { return new byte[n][n][0].length; }
        public Object rows(int n) { return new int[n][n][].length; }
        public Object reflected(int n) { return java.lang.reflect.Array.newInstance(long.class, n) != null; }
        public Object reflectedSquare(int n) { return java.lang.reflect.Array.newInstance(long.class, n, n) != null; }
        public Object copy(int n) { return tried(() -> Arrays.copyOf(new long[1], n)); }
        public Object list(int n) { return tried(() -> new ArrayList<String>(n)); }
        public Object builder(int n) { return tried(() -> new StringBuilder(n)); }
        public Object buffer(int n) { return tried(() -> java.nio.ByteBuffer.allocate(n)); }
        public Object repeat(int n) { return tried(() -> "x".repeat(n)); }
        public Object staticReference(int n) { return told(java.nio.ByteBuffer::allocate, n); }
        public Object constructorReference(int n) { return told(Makers.lists(), n); }
        public Object boundReference(int n) { return told("x"::repeat, n); }
        public Object inheritedReference(int n) {
          java.util.function.IntConsumer grow = new Names()::ensureCapacity;
          return tried(() -> grow.accept(n));
        }
        public Object byConstructor(int n) throws Exception {
          return reflect(() -> ArrayList.class.getConstructor(int.class).newInstance(n));
        }
        public Object byStaticMethod(int n) throws Exception {
          return reflect(() -> Arrays.class.getMethod("copyOf", long[].class, int.class).invoke(null, new long[1], n));
        }
        public Object byMethod(int n) throws Exception {
          return reflect(() -> String.class.getMethod("repeat", int.class).invoke("xy", n));
        }
        public Object byArrayMethod(int n) throws Exception {
          return reflect(() -> java.lang.reflect.Array.class.getMethod("newInstance", Class.class, int.class).invoke(null, long.class, n));
        }
        static String reflect(java.util.concurrent.Callable<Object> code) throws Exception {
          try { code.call(); return "made"; }
          catch (java.lang.reflect.InvocationTargetException e) { return e.getCause().getMessage(); }
        }
        static class Names extends ArrayList<String> {}
        interface Makers { static java.util.function.IntFunction<Object> lists() { return ArrayList::new; } }
        static String told(java.util.function.IntFunction<Object> maker, int n) { return tried(() -> maker.apply(n)); }
        static String tried(Runnable code) {
          try { code.run(); return "made"; } catch (OutOfMemoryError e) { throw new Rejected(e.getMessage()); }
        }
        public int[][][] shape(int n) { return n > 0 ? new int[1][n][3] : null; }
      }
      """;

  @TempDir static Path folder;
  private static ObjectType type;

  @BeforeAll
  static void compile() throws IOException {
    type =
        Application.load(List.of(Jars.compile(folder, "App", SOURCE, "-g")))
            .type("sizes")
            .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "square",
        "empties",
        "rows",
        "reflected",
        "reflectedSquare",
        "copy",
        "list",
        "builder",
        "buffer",
        "repeat",
        "staticReference",
        "constructorReference",
        "boundReference",
        "inheritedReference"
      })
  void hugeSize_failsBeforeAnythingIsAllocated(String method) {
    var object = new TestObject(type);
    assertThat(object.run(method, "{'n':3}")).isInstanceOf(Outcome.Returned.class);
    assertThat(object.run(method, "{'n':" + Integer.MAX_VALUE + "}"))
        .asString()
        .contains("an array may not be larger");
  }

  /** The JVM refuses this one size by itself, so without the check the test fills no heap. */
  @ParameterizedTest
  @ValueSource(strings = {"byConstructor", "byStaticMethod", "byMethod", "byArrayMethod"})
  void hugeSizeByReflection_isCheckedToo(String method) {
    var object = new TestObject(type);
    assertThat(object.call(method, "{'n':3}")).contains("made");
    assertThat(object.call(method, "{'n':" + Integer.MAX_VALUE + "}"))
        .contains("an array may not be larger");
  }

  @Test
  void checkedArray_hasItsLengthsInOrder() {
    assertThat(new TestObject(type).call("shape", "{'n':2}")).isEqualTo("[[[0,0,0],[0,0,0]]]");
  }

  @Test
  void turnsThatEachAskForTheLargestArray_getAQuarterOfTheHeapBetweenThem() throws Exception {
    long quarterBytes = Runtime.getRuntime().maxMemory() / 4;
    int largestBytes = (int) Math.min(quarterBytes, 1 << 30);
    var release = new Semaphore(0);
    var ends = new ArrayList<CompletableFuture<Outcome>>();
    try (var loop = new HostLoop("host", Duration.ofMinutes(1))) {
      for (int i = 0; i < quarterBytes / largestBytes; i++) {
        var admitted = new CompletableFuture<Void>();
        ends.add(
            ask(
                loop,
                "holder " + i,
                largestBytes,
                () -> {
                  admitted.complete(null);
                  release.acquireUninterruptibly();
                }));
        admitted.get();
      }
      assertThat(ask(loop, "late", largestBytes, () -> {}).get()).asString().contains("NoRoom");

      release.release(ends.size());
      ends.forEach(CompletableFuture::join);
      assertThat(ask(loop, "later", largestBytes, () -> {}).get())
          .isInstanceOf(Outcome.Returned.class);
    }
  }

  private static CompletableFuture<Outcome> ask(
      HostLoop loop, String kind, int bytes, Runnable then) {
    var outcome = new CompletableFuture<Outcome>();
    loop.run(
        kind,
        () -> {
          StopCheck.checkArray(bytes, 1);
          then.run();
          return TestObject.returned("null");
        },
        outcome::complete,
        () -> outcome.cancel(false));
    return outcome;
  }
}
