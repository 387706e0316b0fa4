import io.tenure.api.*;
import java.time.Duration;

/** Books a seat, which is another object of this type, and cancels the booking if the answer is late. It also has a reminder that calls nobody. */
public final class Booker extends DurableObject {
  private final Cell<String> status = cell("status", "new");
  private final Cell<String> reminder = cell("reminder", "");
  private final Cell<Boolean> broken = cell("broken", false);

  public void create() { status.set("new"); }

  public void byAlarm(String alarm, long millis) { setAlarm(alarm, now().plusMillis(millis)); }

  public void invoiceAndRemind() {
    byAlarm("invoice", 0);
    byAlarm("remind", 1000);
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    switch (alarm.name()) {
      case "book" -> book();
      case "invoice" -> {
        object(Booker.class, name() + "-seat").call(Booker::create);
        object(Booker.class, name() + "-mailer").call(Booker::mail);
      }
      default -> reminder.set(alarm.attempt() > 3 ? "given up at attempt " + alarm.attempt() : "sent");
    }
  }

  public String book() {
    var seat = object(Booker.class, name() + "-seat");
    try {
      seat.within(Duration.ofSeconds(1)).call(Booker::setSlowly, "booked");
      status.set("booked");
    } catch (CallFailed late) {
      seat.call(Booker::setSlowly, "cancelled");
      status.set("cancelled");
    }
    return status.get();
  }

  public void setSlowly(String to) throws InterruptedException {
    Thread.sleep(1500);
    status.set(to);
  }

  public void setBroken(boolean to) { broken.set(to); }

  public void mail() {
    if (broken.get()) throw new Rejected("the mailer is not ready");
  }

  @ReadOnly
  public String status() { return status.get(); }

  @ReadOnly
  public String reminder() { return reminder.get(); }
}
