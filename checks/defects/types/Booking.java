import io.tenure.api.*;
import java.math.BigDecimal;
import java.time.*;
import java.util.*;

/** Alarms that book with other objects of this type. Each alarm's name says what it does. */
public final class Booking extends DurableObject {
  public enum Result { PAID, DECLINED }

  public record Receipt(String id, BigDecimal amount) {}

  private static final Set<String> COURIERS = Set.copyOf(java.util.stream.IntStream.range(0, 12).mapToObj(i -> i + "c").toList());

  /** For messages only. */
  private static final Map<String, String> lastFailures = new java.util.concurrent.ConcurrentHashMap<>();

  private final Cell<String> status = cell("status", "new");
  private final Cell<Long> count = cell("count", 0L);
  private final Cell<Long> deadline = cell("deadline", 0L);
  private final Cell<Boolean> ready = cell("ready", true);

  public void begin(String how, long millis) {
    deadline.set(now().toEpochMilli() + millis);
    setAlarm(how, now());
  }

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

  public void warmUp() { at("seat").call(Booking::take); }

  private ObjectRef<Booking> at(String suffix) { return object(Booking.class, name() + "-" + suffix); }

  private void pay() { at("bank").within(Duration.ofMillis(800)).call(Booking::paySlowly); }

  private void run(String how, int attempt) {
    switch (how) {
      case "tells-a-monitor", "frees-the-seat", "without-a-seat" -> {
        if (!how.startsWith("without")) at("seat").call(Booking::take);
        if (attempt <= 2) pay();
        else if (how.startsWith("frees")) at("seat").call(Booking::takeBack);
        else at("monitor").call(Booking::take);
      }
      case "wraps-the-timeout" -> {
        at("seat").call(Booking::take);
        try {
          if (attempt <= 2) pay();
        } catch (CallFailed failure) {
          throw new IllegalStateException("could not pay", failure);
        }
      }
      case "has-a-deadline", "has-only-a-deadline" -> {
        if (how.equals("has-a-deadline")) at("seat").call(Booking::take);
        if (Instant.now().toEpochMilli() < deadline.get()) pay();
        else at("monitor").call(Booking::take);
      }
      case "sums-decimals", "sums-receipts", "switches-on-an-enum", "unwraps-an-optional", "sums-longs" -> {
        BigDecimal sum = BigDecimal.ZERO;
        List<String> waiting = new ArrayList<>();
        for (String member : List.of("ann", "bob")) {
          if (!at(member).call(Booking::isReady)) waiting.add(member);
          else sum = sum.add(collect(how, at(member)));
        }
        if (!waiting.isEmpty()) throw new IllegalStateException(waiting + " is not ready");
      }
      case "reporting-retries", "keeping-quiet" -> {
        if (attempt > 1 && how.startsWith("reporting")) at("monitor").call(Booking::take);
        at("seat").call(Booking::take);
        at(anyCourier()).call(Booking::takeSlowly);
      }
      default -> throw new Rejected("no such case");
    }
  }

  private BigDecimal collect(String how, ObjectRef<Booking> member) {
    return switch (how) {
      case "sums-decimals" -> member.call(Booking::payDecimal);
      case "sums-receipts" -> member.call(Booking::payForReceipt).amount();
      case "unwraps-an-optional" -> BigDecimal.valueOf(member.call(Booking::payIfDue).orElse(0L));
      case "switches-on-an-enum" -> switch (member.call(Booking::tryToPay)) {
        case PAID -> BigDecimal.TEN;
        case DECLINED -> BigDecimal.ZERO;
      };
      default -> BigDecimal.valueOf(member.call(Booking::take));
    };
  }

  public long take() { return count.update(n -> n + 1); }

  public void takeBack() { count.update(n -> n - 1); }

  public void takeSlowly() throws InterruptedException { Thread.sleep(2000); take(); }

  public BigDecimal payDecimal() { return BigDecimal.valueOf(take()); }

  public Receipt payForReceipt() { return new Receipt(name(), payDecimal()); }

  public Optional<Long> payIfDue() { return Optional.of(take()); }

  public Result tryToPay() { take(); return Result.PAID; }

  /** It waits for longer than its caller does. */
  public void paySlowly() { at("archive").call(Booking::search); take(); }

  @ReadOnly
  public void search() throws InterruptedException { Thread.sleep(1500); }

  public void setReady(boolean to) { ready.set(to); }

  @ReadOnly
  public String anyCourier() { return COURIERS.iterator().next(); }

  @ReadOnly
  public boolean isReady() { return ready.get(); }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public String status() { return status.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
