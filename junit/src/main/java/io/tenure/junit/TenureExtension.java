package io.tenure.junit;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import io.tenure.api.Caller;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.Json;
import io.tenure.runtime.Application;
import io.tenure.runtime.Environment;
import io.tenure.runtime.ObjectType;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Runs objects inside a test's own process. Each test starts with no objects.
 *
 * {@snippet :
 * @RegisterExtension final TenureExtension tenure = new TenureExtension();
 *
 * @Test
 * void totalSurvivesACrash() {
 *   var counter = tenure.object(Counter.class, "visits");
 *   counter.call(Counter::add, 5L);
 *   counter.crashOwner();
 *   assertEquals(5, counter.call(Counter::get));
 * }
 * }
 *
 * <p><b>Every turn is run twice, on purpose.</b> The first run is thrown away, and the second is on
 * a new instance. A cluster does that only now and then. Doing it always exposes code that keeps
 * its state in plain fields, or that acts on the outside world from inside a turn. Every effect is
 * run twice as well, under the same key, as it would be after a failover.
 *
 * <p>Settings that are made before a test starts hold for every test. Those made during a test, or
 * in its {@code BeforeEach} methods, end with it.
 */
public final class TenureExtension implements BeforeEachCallback, AfterEachCallback {
  private static final int MAX_ALARMS_PER_ADVANCE = 1_000_000;

  private static final int MAX_OUTGOING_PER_SETTLE = 1_000_000;

  private record Settings(
      Map<String, String> config,
      Instant now,
      int runsPerTurn,
      Caller caller,
      Map<String, Function<ByteString, ?>> replacements) {}

  private record Id(Class<?> type, String name) {}

  private final Map<String, String> config = new ConcurrentHashMap<>();
  private final Map<Class<?>, Application> types = new LinkedHashMap<>();
  private final Neighbours neighbours = new Neighbours(this::ownerOf);
  private final Map<Id, TestObject<?>> objects = new LinkedHashMap<>();
  private volatile Instant now = Instant.parse("2030-01-01T00:00:00Z");
  private volatile int runsPerTurn = 2;
  private volatile Caller caller;
  private Settings beforeTest;

  /** Returns the object of this class and name, which exists from its first use. */
  @SuppressWarnings("unchecked")
  public synchronized <T extends DurableObject> TestObject<T> object(Class<T> type, String name) {
    return (TestObject<T>)
        objects.computeIfAbsent(
            new Id(type, name),
            _ -> {
              String typeName = Application.typeName(type);
              ObjectType loaded =
                  types.computeIfAbsent(type, this::load).type(typeName).orElseThrow();
              return new TestObject<>(
                  type,
                  new SimulatedOwner(
                      loaded,
                      typeName + "/" + name,
                      () -> runsPerTurn,
                      () -> Optional.ofNullable(caller),
                      neighbours));
            });
  }

  private Application load(Class<?> type) {
    return Application.of(new Environment(config, this::now), type);
  }

  /** Finds a "type/name" among the classes that the test or its objects have named. */
  private synchronized Optional<SimulatedOwner> ownerOf(String object) {
    String[] typeAndName = object.split("/", 2);
    return Stream.concat(
            types.keySet().stream(),
            types.values().stream().flatMap(it -> it.referredClasses().stream()))
        .filter(type -> Application.typeName(type).equals(typeAndName[0]))
        .findFirst()
        .map(type -> object(type.asSubclass(DurableObject.class), typeAndName[1]).owner());
  }

  /**
   * Delivers all messages and runs all effects, those that follow from them included. Until then
   * they wait, so that a test can look at the moment in between. A failure that the object has no
   * hook for, or that of a hook itself, is thrown as an {@link ObjectFailedException}.
   */
  public synchronized void settle() {
    int finished = 0;
    for (int before = -1; finished > before; ) {
      before = finished;
      for (TestObject<?> object : List.copyOf(objects.values())) {
        finished += object.owner().finishOldestOutgoing() ? 1 : 0;
      }
      if (finished > MAX_OUTGOING_PER_SETTLE) {
        throw new IllegalStateException(
            "messages or effects keep coming; does each cause another?");
      }
    }
  }

  // Keeps a test from reaching the outside world. Off so that the real effect is tested. Use it for
  // one that needs a service, or to make one fail. Not measured, and no journal entry treats it.
  /**
   * Runs this function, once, in place of each effect of that class. What it returns or throws is
   * the effect's outcome.
   */
  public <E extends Effect> TenureExtension replaceEffect(
      Class<E> type, Function<? super E, ?> replacement) {
    neighbours.replace(type, replacement);
    return this;
  }

  /** Sets what objects get from {@code config(name)}. */
  public TenureExtension config(String name, String value) {
    config.put(name, value);
    return this;
  }

  // Lets a test reach code that looks at its caller. Off as in a cluster without tokens. Use it for
  // objects that check who calls. Not measured, and no journal entry treats it.
  /**
   * Later calls are made as this subject, with these further claims. At first there is no caller.
   */
  public TenureExtension callAs(String subject, Map<String, ?> claims) {
    Map<String, Object> all = new HashMap<>(claims);
    all.put("sub", subject);
    caller = new Caller(subject, Json.of(all));
    return this;
  }

  /**
   * Sets how often each turn is run. With 1, an instance lasts until a crash, or a turn that throws
   * or deletes the object.
   */
  public TenureExtension runsPerTurn(int runs) {
    if (runs < 1) {
      throw new IllegalArgumentException("a turn has to run at least once");
    }
    runsPerTurn = runs;
    return this;
  }

  /**
   * What objects get from {@code now()}. The clock starts at 2030-01-01T00:00Z and stands still.
   */
  public Instant now() {
    return now;
  }

  /**
   * Sets the clock, and runs no alarms. It may go back, as it can when an object moves to another
   * machine.
   */
  public synchronized TenureExtension setTime(Instant time) {
    now = time;
    return this;
  }

  /**
   * Moves the clock forward, and on the way runs each alarm at its time, and {@link #settle}s. An
   * alarm whose code fails stops the clock there with an {@link ObjectFailedException}, and is
   * retried by a later advance.
   */
  public synchronized void advance(Duration time) {
    Instant end = now.plus(time);
    for (int rung = 0; ; rung++) {
      settle();
      SimulatedOwner next =
          objects.values().stream()
              .map(TestObject::owner)
              .filter(owner -> owner.nextAlarmMillis() <= end.toEpochMilli())
              .min(comparingLong(SimulatedOwner::nextAlarmMillis))
              .orElse(null);
      if (next == null) {
        break;
      } else if (rung == MAX_ALARMS_PER_ADVANCE) {
        throw new IllegalStateException("alarms keep ringing; is one always set for the past?");
      }
      now = Collections.max(List.of(now, Instant.ofEpochMilli(next.nextAlarmMillis())));
      next.ringAlarm(now.toEpochMilli());
    }
    now = end;
  }

  @Override
  public synchronized void beforeEach(ExtensionContext context) {
    beforeTest =
        new Settings(
            Map.copyOf(config), now, runsPerTurn, caller, Map.copyOf(neighbours.replacements));
  }

  @Override
  public synchronized void afterEach(ExtensionContext context) {
    objects.values().forEach(TestObject::forgetEverything);
    if (beforeTest != null) {
      config.clear();
      config.putAll(beforeTest.config);
      now = beforeTest.now;
      runsPerTurn = beforeTest.runsPerTurn;
      caller = beforeTest.caller;
      neighbours.replacements.clear();
      neighbours.replacements.putAll(beforeTest.replacements);
    }
  }
}
