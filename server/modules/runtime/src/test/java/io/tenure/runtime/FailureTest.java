package io.tenure.runtime;

import static io.tenure.runtime.TestObject.body;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.telemetry.ObjectLog;
import io.tenure.wire.LogWanted;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Object code that throws, or breaks a rule. */
class FailureTest {
  public static final class Unprintable extends RuntimeException {
    @Override
    public String getMessage() {
      throw new Unprintable();
    }
  }

  public record Unwritable(int value) {
    @Override
    public int value() {
      throw new IllegalStateException("a secret");
    }
  }

  @SuppressWarnings("DoNotCallSuggester")
  public static final class Unruly extends DurableObject {
    static Cell<String> leaked;

    private final Cell<String> cell = cell("cell", "");
    private final DurableMap<String> map = map("map", String.class);
    private int turns;

    public int count() {
      return ++turns;
    }

    public String read() {
      return cell.get();
    }

    public void leak() {
      leaked = cell;
    }

    public void useLeaked() {
      leaked.set("x");
    }

    public void crash() throws Exception {
      throw new Exception("a secret");
    }

    public void unprintable() {
      throw new Unprintable();
    }

    public Unwritable unwritable() {
      return new Unwritable(1);
    }

    public int recurse() {
      return turns < 0 ? 0 : recurse() + 1;
    }

    public void declareLate() {
      cell("late", 0);
    }

    public void construct() {
      var _ = new Unruly();
    }

    public void bigValue() {
      cell.set("x".repeat(Limits.VALUE_BYTES));
    }

    public void bigEvent() {
      emit("x".repeat(Limits.VALUE_BYTES));
    }

    public void bigRejection() {
      throw new Rejected("big", "reason", "x".repeat(Limits.REJECTION_BYTES));
    }

    public void codeAndReasonSwapped() {
      throw new Rejected("the seat is taken", "taken");
    }

    public void bigKey() {
      map.put("x".repeat(Limits.MAP_KEY_BYTES + 1), "");
    }

    public List<String> bigResult() {
      return Collections.nCopies(Integer.MAX_VALUE, "x".repeat(999));
    }

    public void bigTurn() {
      IntStream.range(0, 17).forEach(i -> map.put("" + i, "x".repeat(1 << 20)));
    }

    public void fromAnotherThread() {
      CompletableFuture.runAsync(cell::get, task -> new Thread(task).start()).join();
    }

    @ReadOnly
    public void sneakWrite() {
      try {
        cell.set("x");
      } catch (RuntimeException _) {
        turns++;
      }
    }

    @ReadOnly
    public void sneakEvent() {
      emit(1);
    }
  }

  public static final class Twins extends DurableObject {
    final Cell<Integer> first = cell("same", 0);
    final DurableMap<String> second = map("same", String.class);

    public void go() {}
  }

  public static final class Eager extends DurableObject {
    public Eager() {
      cell("cell", 0).set(1);
    }

    public void go() {}
  }

  public static final class Vague extends DurableObject {
    final Cell<List<Long>> list = cell("list", List.of(1L));

    public void go() {}
  }

  public static final class Doomed extends DurableObject {
    static final int NEVER = Integer.parseInt("a secret");

    public void go() {}
  }

  private final TestObject unruly = TestObject.of(Unruly.class);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      crash             | threw Exception
      unprintable       | threw FailureTest$Unprintable
      unwritable        | threw IllegalStateException
      recurse           | threw StackOverflowError
      construct         | threw IllegalStateException
      fromAnotherThread | threw CompletionException
      declareLate       | failed: cells, maps and logs must be declared while the object is constructed
      bigValue          | failed: the cell 'cell' cannot store this String: it is larger than 2 MiB
      bigEvent          | failed: an event is larger than 2 MiB
      bigRejection      | failed: a rejection's data is larger than 64 KiB
      codeAndReasonSwapped | threw IllegalArgumentException
      bigKey            | failed: a map's key is longer than 4096 bytes
      bigResult         | failed: the result is larger than 16 MiB
      bigTurn           | failed: the turn wrote more than 16 MiB
      sneakWrite        | failed: a constructor or a @ReadOnly method may not write or emit
      sneakEvent        | failed: a constructor or a @ReadOnly method may not write or emit
      """)
  void misbehavingTurn_failsAndThePlainFieldsStartAfresh(String method, String detail) {
    unruly.call("count");
    assertThat(unruly.call("count")).isEqualTo("2");
    assertThat(unruly.run(method)).isEqualTo(new Outcome.Failed("unruly." + method + " " + detail));
    assertThat(unruly.call("count")).isEqualTo("1");
  }

  @Test
  void objectThatCannotBeConstructed_failsItsTurn() {
    assertThat(TestObject.of(Twins.class).run("go"))
        .asString()
        .contains("two fields are named 'same'");
    assertThat(TestObject.of(Eager.class).run("go")).asString().contains("may not write");
    assertThat(TestObject.of(Vague.class).run("go"))
        .asString()
        .contains("IllegalArgumentException");
    assertThat(TestObject.of(Doomed.class).run("go"))
        .isEqualTo(new Outcome.Failed("doomed.go threw ExceptionInInitializerError"));
  }

  @Test
  void stateKeptPastItsTurn_isOutOfReach() {
    unruly.call("leak");
    assertThatThrownBy(Unruly.leaked::get).isInstanceOf(Violation.class);
    assertThat(TestObject.of(Unruly.class).run("useLeaked")).asString().contains("its own turn");
  }

  @Test
  void stateNotLoaded_isNotLogged() {
    var cold =
        new MemoryState() {
          @Override
          public ByteString get(ByteString key) {
            throw new NotLoaded();
          }
        };
    assertThat(logOf(() -> unruly.instance.run("read", body(""), cold))).isEmpty();
  }

  @Test
  void floodOfFailures_isLoggedOnceInAWhileWithItsCount() {
    var now = new AtomicLong();
    var failures = new Failures("type.method", now::get);
    Runnable fail = () -> failures.outcomeOf(new IllegalStateException("a secret"), "lobby");

    assertThat(logOf(fail)).contains("type.method", "lobby", "a secret");
    assertThat(logOf(fail)).isEmpty();
    now.addAndGet(Duration.ofSeconds(10).toNanos());
    assertThat(logOf(fail)).contains("2 since the last report");
  }

  @Test
  void hostsLogIsPausing_eachObjectsOwnStillGetsItsFailureOnce() {
    var failures = new Failures("type.method", () -> 0);

    for (String name : List.of("first", "second", "second", "third")) {
      try (var _ = ObjectLog.enter("pausing/" + name, "method")) {
        failures.outcomeOf(new IllegalStateException("reason of " + name), name);
      }
    }

    for (String name : List.of("second", "third")) {
      var wanted = LogWanted.newBuilder().setObject("pausing/" + name).build();
      assertThat(ObjectLog.RECENT.answer(wanted).getLinesList())
          .singleElement()
          .matches(line -> line.getText().contains("reason of " + name));
    }
  }

  private static String logOf(Runnable action) {
    PrintStream original = System.err;
    var captured = new ByteArrayOutputStream();
    System.setErr(new PrintStream(captured, true, UTF_8));
    try {
      action.run();
    } finally {
      System.setErr(original);
    }
    return captured.toString(UTF_8);
  }
}
