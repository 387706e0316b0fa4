import io.tenure.api.*;
import java.time.Duration;

/** People, whose addresses other objects fetch from their alarms, messages and hooks. */
public final class Person extends DurableObject {
  private final Cell<String> address = cell("address", "");
  private final Cell<Long> lookups = cell("lookups", 0L);

  public void setAddress(String text) {
    address.set(text);
  }

  /** Records that somebody has asked. */
  public String disclose() {
    lookups.update(n -> n + 1);
    return address.get();
  }

  public void takeTime(long millis) throws InterruptedException {
    Thread.sleep(millis);
  }

  /** The alarm's name is whom it asks, and what it does next. */
  public void remind(String whom, String next) {
    setAlarm(whom + " " + next, now());
  }

  public void cancel(String whom, String next) {
    clearAlarm(whom + " " + next);
  }

  public void post(String to, String whom, String next) {
    object(Person.class, to).send(Person::ask, whom, next);
  }

  public void ask(String whom, String next) {
    object(Person.class, whom).independently("address").call(Person::disclose);
    switch (next) {
      case "throw" -> throw new IllegalStateException("no stamp");
      case "reject" -> throw new Rejected("no stamp");
      case "timeout" -> object(Person.class, whom + "-printer").within(Duration.ofMillis(300)).call(Person::takeTime, 1000L);
      case "wait" -> object(Person.class, whom + "-printer").call(Person::takeTime, 3000L);
      default -> {}
    }
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    String[] words = alarm.name().split(" ");
    ask(words[0], words[1]);
  }

  public void leave() {
    deleteObject();
  }

  @ReadOnly
  public long lookups() {
    return lookups.get();
  }
}
