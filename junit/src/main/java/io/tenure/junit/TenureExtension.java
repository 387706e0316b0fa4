package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.api.Caller;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.Json;
import io.tenure.runtime.Application;
import io.tenure.runtime.Environment;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.outgoing.EffectInputs;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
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

  private record Settings(
      Map<String, String> config,
      Instant now,
      int runsPerTurn,
      Caller caller,
      Map<String, Function<ByteString, ?>> replacements) {}

  private record Id(Class<?> type, String name) {}

  private final Map<String, String> config = new ConcurrentHashMap<>();
  private final Map<Class<?>, Application> types = new LinkedHashMap<>();
  private final Map<String, ObjectType> tested = new HashMap<>();

  /** By the name of the effect's class. */
  private final Map<String, Function<ByteString, ?>> replacements = new ConcurrentHashMap<>();

  private final Queue<Runnable> closings = new ArrayDeque<>();
  private final Map<Id, TestObject<?>> objects = new LinkedHashMap<>();
  private volatile Instant now = Instant.parse("2030-01-01T00:00:00Z");
  private volatile int runsPerTurn = 2;
  private volatile Caller caller;
  private Settings beforeTest;
  private boolean isSettling;

  /** Null until the test first needs it. */
  private LocalCluster cluster;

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
              return new TestObject<>(type, new LocalClient(this, loaded, typeName + "/" + name));
            });
  }

  private Application load(Class<?> type) {
    return Application.of(new Environment(config, this::now), type);
  }

  /** Finds a type among the classes that the test or its objects have named. */
  private Optional<ObjectType> typeNamed(String name) {
    return Optional.ofNullable(
        tested.computeIfAbsent(
            name,
            _ ->
                Stream.concat(
                        types.keySet().stream(),
                        types.values().stream().flatMap(it -> it.referredClasses().stream()))
                    .filter(type -> Application.typeName(type).equals(name))
                    .findFirst()
                    .flatMap(type -> types.computeIfAbsent(type, this::load).type(name))
                    .map(type -> new TestedType(type, this))
                    .orElse(null)));
  }

  /** For a type that has no Java class. */
  void addType(String name, ObjectType type) {
    tested.put(name, new TestedType(type, this));
  }

  /** For an effect that has no Java class. The function gets its input as JSON. */
  void replaceEffectNamed(String name, Function<ByteString, ?> replacement) {
    replacements.put(name, replacement);
  }

  LocalCluster cluster() {
    cluster = cluster != null ? cluster : new LocalCluster(this::typeNamed, this::now);
    return cluster;
  }

  Optional<Caller> caller() {
    return Optional.ofNullable(caller);
  }

  /** Null if the real effect is to run. */
  Function<ByteString, ?> replacementOf(String effectClass) {
    return replacements.get(effectClass);
  }

  /**
   * A hook that keeps failing is tried again at any time, but only {@link #settle} reports that.
   */
  boolean isSettling() {
    return isSettling;
  }

  /** An object has closed a socket. It hears of that once the host has come to rest. */
  void closeLater(Runnable closing) {
    closings.add(closing);
  }

  void dropClosedSockets() {
    while (!closings.isEmpty()) {
      closings.remove().run();
    }
  }

  /**
   * Delivers all messages and runs all effects, those that follow from them included. Until then
   * they wait, so that a test can look at the moment in between. A failure that the object has no
   * hook for, or that of a hook itself, is thrown as an {@link ObjectFailedException}.
   */
  public synchronized void settle() {
    isSettling = true;
    try {
      do {
        dropClosedSockets();
        cluster().settle();
      } while (!closings.isEmpty());
    } finally {
      isSettling = false;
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
    var inputs = new EffectInputs(type.getClassLoader());
    replacements.put(
        type.getName(), input -> replacement.apply(type.cast(inputs.read(input, type))));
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
   * Sets how often each turn is run. With 1, an instance lasts until a crash, or a turn that
   * throws, calls another object, deletes the object, or has to load part of a large state.
   */
  public TenureExtension runsPerTurn(int runs) {
    if (runs < 1) {
      throw new IllegalArgumentException("a turn has to run at least once");
    }
    runsPerTurn = runs;
    return this;
  }

  int runsPerTurn() {
    return runsPerTurn;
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
    boolean hasChanged = !time.equals(now);
    now = time;
    if (hasChanged && cluster != null) {
      cluster.clockHasChanged();
    }
    return this;
  }

  /**
   * Moves the clock forward, and on the way runs each alarm and timer at its time, and {@link
   * #settle}s. An alarm whose code fails stops the clock there with an {@link
   * ObjectFailedException}, and is retried by a later advance.
   */
  public synchronized void advance(Duration time) {
    Instant end = now.plus(time);
    for (int rung = 0; ; rung++) {
      settle();
      String next = cluster().nextToRingBy(end.toEpochMilli()).orElse(null);
      long timerMillis = cluster.loop.nextWallTaskMillis();
      long dueMillis =
          Math.min(
              timerMillis, next == null ? Long.MAX_VALUE : cluster.stored(next).nextAlarmMillis());
      if (dueMillis > end.toEpochMilli()) {
        break;
      } else if (rung == MAX_ALARMS_PER_ADVANCE) {
        throw new IllegalStateException(
            "alarms keep ringing, or timers running; is one always set for the past?");
      }
      setTime(Collections.max(List.of(now, Instant.ofEpochMilli(dueMillis))));
      if (dueMillis == timerMillis) {
        cluster.runDueTimers();
      } else {
        cluster.ringAlarmsOf(next);
      }
    }
    setTime(end);
  }

  @Override
  public synchronized void beforeEach(ExtensionContext context) {
    beforeTest =
        new Settings(Map.copyOf(config), now, runsPerTurn, caller, Map.copyOf(replacements));
  }

  @Override
  public synchronized void afterEach(ExtensionContext context) {
    objects.values().forEach(TestObject::forgetEverything);
    cluster = null;
    tested.clear();
    closings.clear();
    if (beforeTest != null) {
      config.clear();
      config.putAll(beforeTest.config);
      now = beforeTest.now;
      runsPerTurn = beforeTest.runsPerTurn;
      caller = beforeTest.caller;
      replacements.clear();
      replacements.putAll(beforeTest.replacements);
    }
  }
}
