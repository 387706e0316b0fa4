import io.tenure.api.*;
import java.time.*;
import java.util.*;

/** Alarms and messages that work on other objects of this type. Each alarm's name says what it does. */
public final class Dispatcher extends DurableObject {
  public record Offer(String id, Instant expires) {
    public Offer {
      if (expires.isBefore(Instant.now())) throw new IllegalArgumentException("the offer has expired");
    }
  }

  private static final Set<String> COURIERS = Set.copyOf(java.util.stream.IntStream.range(0, 12).mapToObj(i -> i + "c").toList());

  /** For messages only. */
  private static final Map<String, String> lastFailures = new java.util.concurrent.ConcurrentHashMap<>();

  private final Cell<String> status = cell("status", "new");
  private final Cell<Long> count = cell("count", 0L);
  private final Cell<Long> slowUntil = cell("slowUntil", 0L);
  private final Cell<Boolean> ready = cell("ready", true);

  public void begin(String how) { setAlarm(how, now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    try {
      run(alarm.name(), alarm.attempt());
      status.set("done");
    } catch (RuntimeException failure) {
      lastFailures.put(name(), "attempt " + alarm.attempt() + " threw " + failure.getMessage());
      throw failure;
    }
  }

  public void runNow(String how) { run(how, 1); }

  private ObjectRef<Dispatcher> at(String suffix) { return object(Dispatcher.class, name() + "-" + suffix); }

  private void run(String how, int attempt) {
    switch (how) {
      case "assigned-courier", "assigned-couriers", "fixed-courier", "audited" -> {
        boolean isReady = at("ann").call(Dispatcher::isReady);
        if (isReady) at("ann").call(Dispatcher::take);
        switch (how) {
          case "assigned-courier" -> object(Dispatcher.class, at("desk").call(Dispatcher::assign, name()).strip()).call(Dispatcher::take);
          case "assigned-couriers" -> at("desk").call(Dispatcher::assignAll).forEach(it -> at(it).call(Dispatcher::take));
          case "fixed-courier" -> { at("desk").call(Dispatcher::assignAll); at("bob").call(Dispatcher::take); }
          default -> List.of("bob", "cy").forEach(it -> at(it).call(Dispatcher::takeAndTell, name() + "-audit"));
        }
        if (!isReady) throw new IllegalStateException("ann is not ready");
      }
      case "slow-desk", "quick-desk" -> {
        at("seat").call(Dispatcher::take);
        if (!ready.get()) {
          try {
            at("desk").within(Duration.ofMillis(800)).call(Dispatcher::giveSeatBack, name(), how.startsWith("slow"));
          } catch (CallFailed timeout) {
            // The desk will finish by itself.
          }
          throw new IllegalStateException("the order is on hold");
        }
      }
      case "until-a-deadline", "for-three-attempts" -> {
        boolean isLate = how.startsWith("until") ? Instant.now().toEpochMilli() > slowUntil.get() : attempt > 3;
        if (isLate) at("monitor").call(Dispatcher::take);
        else at("desk").within(Duration.ofMillis(800)).call(Dispatcher::giveSeatBack, name(), true);
      }
      case "reporting-retries", "keeping-quiet" -> {
        if (attempt > 1 && how.startsWith("reporting")) at("monitor").call(Dispatcher::take);
        at(anyCourier()).call(Dispatcher::take);
      }
      default -> throw new Rejected("no such case");
    }
  }

  @ReadOnly
  public String anyCourier() { return COURIERS.iterator().next(); }

  public void take() throws InterruptedException {
    if (now().toEpochMilli() < slowUntil.get()) Thread.sleep(2000);
    count.update(n -> n + 1);
  }

  public void takeAndTell(String audit) throws InterruptedException {
    take();
    object(Dispatcher.class, audit).send(Dispatcher::take);
  }

  public void takeBack() { count.update(n -> n - 1); }

  public void giveSeatBack(String order, boolean asksArchive) {
    object(Dispatcher.class, order + "-seat").call(Dispatcher::takeBack);
    if (asksArchive) object(Dispatcher.class, order + "-archive").call(Dispatcher::search);
  }

  @ReadOnly
  public void search() throws InterruptedException { Thread.sleep(1500); }

  public String assign(String order) { count.update(n -> n + 1); return order + "-bob"; }

  public List<String> assignAll() { count.update(n -> n + 1); return List.of("bob"); }

  /** The first message keeps the receiver busy for 2 s. */
  public void offer(long validMillis) {
    at("inbox").send(Dispatcher::pause);
    at("inbox").send(Dispatcher::consider, new Offer("x", Instant.now().plusMillis(validMillis)));
    at("inbox").send(Dispatcher::take);
  }

  public void pause() throws InterruptedException { Thread.sleep(2000); }

  public void consider(Offer offer) { status.set(offer.id()); }

  public void beSlowFor(long millis) { slowUntil.set(now().toEpochMilli() + millis); }

  public void setReady(boolean to) { ready.set(to); }

  @ReadOnly
  public boolean isReady() { return ready.get(); }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public String status() { return status.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
