import io.tenure.api.*;
import java.time.*;
import java.util.*;

/** Turns that call an account, which is another object of this type, and are then tried again. Nothing in them is random. */
public final class Biller extends DurableObject {
  private static final List<String> TAGS = java.util.stream.IntStream.range(0, 200).mapToObj(i -> "tag" + i).toList();

  /** For messages only. */
  private static volatile String lastFailure = "";

  private final Cell<Long> finished = cell("finished", 0L);
  private final Cell<Long> returned = cell("returned", 0L);
  private final Cell<Long> charges = cell("charges", 0L);
  private final Cell<Long> rate = cell("rate", 10L);
  private final Cell<Long> periodStart = cell("periodStart", 0L);
  private final Cell<Boolean> broken = cell("broken", false);

  public void create() { periodStart.set(now().toEpochMilli()); }

  public void byAlarm(String how) { setAlarm(how, now()); }

  public void byMessage(String how) { object(Biller.class, name() + "-receiver").send(Biller::bill, how); }

  @Override
  protected void onAlarm(Alarm alarm) {
    try {
      bill(alarm.name());
    } catch (CallFailed failure) {
      lastFailure = "attempt " + alarm.attempt() + " got " + failure.code();
      throw failure;
    }
  }

  @Override
  protected void onUndelivered(Undelivered message) { returned.update(n -> n + 1); }

  public void bill(String how) {
    var account = object(Biller.class, name() + "-account");
    switch (how) {
      case "list" -> account.call(Biller::chargeSlowly, TAGS);
      case "set" -> account.call(Biller::chargeSetSlowly, Set.copyOf(TAGS));
      case "deadline-soon" -> byDeadline(Duration.ofSeconds(2));
      case "deadline-far" -> byDeadline(Duration.ofHours(1));
      case "rate" -> {
        account.call(Biller::charge, object(Biller.class, name() + "-rates").call(Biller::rate));
        if (object(Biller.class, name() + "-mailer").call(Biller::isBroken)) throw new IllegalStateException("the mailer is not ready");
      }
      default -> throw new Rejected("no such case");
    }
    finished.update(n -> n + 1);
  }

  /** One call, to one of two accounts. */
  private void byDeadline(Duration period) {
    boolean isInTime = now().isBefore(Instant.ofEpochMilli(periodStart.get()).plus(period));
    object(Biller.class, name() + (isInTime ? "-account" : "-late")).call(Biller::chargeSlowly, TAGS);
  }

  public void billFromNow(String how) { create(); byAlarm(how); }

  public void charge(long amount) { charges.update(n -> n + 1); }

  public void chargeSlowly(List<String> tags) throws InterruptedException {
    Thread.sleep(2000); // so that the caller can be crashed while it waits
    charge(0);
  }

  public void chargeSetSlowly(Set<String> tags) throws InterruptedException { chargeSlowly(List.of()); }

  public void setRate(long to) { rate.set(to); }

  public void setBroken(boolean to) { broken.set(to); }

  @ReadOnly
  public String lastFailure() { return lastFailure; }

  @ReadOnly
  public long rate() { return rate.get(); }

  @ReadOnly
  public boolean isBroken() { return broken.get(); }

  @ReadOnly
  public Map<String, Long> counts() { return Map.of("finished", finished.get(), "returned", returned.get(), "charges", charges.get()); }
}
