import io.tenure.api.*;
import java.time.*;
import java.util.*;

/** Alarms, hooks and messages that call three other objects, which are in trouble for a while. */
public final class Chore extends DurableObject {
  record Nothing() implements Effect {
    @Override
    public String run(Context context) { return "x"; }
  }

  private static final List<String> ALL = List.of("a", "b", "c");

  /** For messages only. */
  private static final Map<String, String> lastFailures = new java.util.concurrent.ConcurrentHashMap<>();

  private final Cell<String> way = cell("way", "");
  private final Cell<String> trouble = cell("trouble", "");
  private final Cell<Long> until = cell("until", 0L);
  private final Cell<Long> count = cell("count", 0L);

  public void begin(String kind, String how) {
    way.set(how);
    switch (kind) {
      case "alarm" -> setAlarm("x", now());
      case "message" -> object(Chore.class, name()).send(Chore::work);
      case "effect" -> startEffect(new Nothing());
      default -> at("z").send(Chore::refuse);
    }
  }

  @Override
  protected void onAlarm(Alarm alarm) { work(); }

  @Override
  protected void onEffect(EffectResult result) { work(); }

  @Override
  protected void onUndelivered(Undelivered message) {
    if (message.method().equals("refuse")) work();
    else count.set(-1L);
  }

  public void refuse() { throw new Rejected("no"); }

  private ObjectRef<Chore> at(String suffix) { return object(Chore.class, name() + "-" + suffix).within(Duration.ofMillis(1200)); }

  public void work() {
    try {
      run();
      count.update(n -> n + 1);
    } catch (RuntimeException failure) {
      lastFailures.put(name(), String.valueOf(failure.getMessage()));
      throw failure;
    }
  }

  private void run() {
    switch (way.get()) {
      case "plain" -> ALL.forEach(it -> at(it).call(Chore::take));
      case "set" -> {
        Instant when = now();
        Set.copyOf(ALL).forEach(it -> at(it).call(Chore::takeAt, when));
      }
      case "chain" -> {
        long last = 0;
        for (String it : ALL) last = at(it).call(Chore::takeAfter, last);
      }
      case "nested" -> ALL.forEach(it -> at("desk" + it).call(Chore::pass, name() + "-" + it));
      case "rethrow", "collect", "collectset" -> {
        RuntimeException first = null;
        for (String it : way.get().endsWith("set") ? Set.copyOf(ALL) : ALL) {
          try {
            at(it).call(Chore::take);
          } catch (CallFailed | Rejected failure) {
            first = first == null ? failure : first;
          }
        }
        if (first != null) throw way.get().equals("rethrow") ? first : new IllegalStateException("some failed: " + first.getMessage());
      }
      case "wrap" -> {
        try {
          ALL.forEach(it -> at(it).call(Chore::take));
        } catch (CallFailed | Rejected failure) {
          throw new IllegalStateException("wrapped " + failure.getMessage(), failure);
        }
      }
      case "finally" -> {
        at("a").call(Chore::take);
        try {
          at("b").call(Chore::take);
        } finally {
          at("c").call(Chore::take);
        }
      }
      case "ask" -> {
        boolean waits = false;
        for (String it : ALL) {
          if (at(it).call(Chore::isReady)) at(it).call(Chore::take);
          else waits = true;
        }
        if (waits) throw new IllegalStateException("not ready");
      }
      case "askcatch" -> {
        boolean waits = false;
        for (String it : ALL) {
          try {
            if (at(it).call(Chore::isReady)) at(it).call(Chore::take);
            else waits = true;
          } catch (CallFailed | Rejected failure) {
            waits = true;
          }
        }
        if (waits) throw new IllegalStateException("not ready");
      }
      case "unless" -> ALL.forEach(it -> { if (at(it).call(Chore::count) == 0) at(it).call(Chore::take); });
      default -> throw new Rejected("no such way");
    }
  }

  public long pass(String to) { return object(Chore.class, to).call(Chore::take); }

  public long takeAt(Instant when) { return take(); }

  public long takeAfter(long last) { return take(); }

  public long take() {
    if (now().toEpochMilli() < until.get()) {
      switch (trouble.get()) {
        case "slow" -> object(Chore.class, name() + "-archive").call(Chore::search);
        case "rejects" -> throw new Rejected("busy", "not now");
        case "fails" -> throw new IllegalStateException("broken");
        default -> {}
      }
    }
    return count.update(n -> n + 1);
  }

  @ReadOnly
  public void search() {
    try {
      Thread.sleep(1500);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  public void suffer(String what, long millis) {
    trouble.set(what);
    until.set(now().toEpochMilli() + millis);
  }

  @ReadOnly
  public boolean isReady() { return now().toEpochMilli() >= until.get() || trouble.get().equals("slow"); }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
