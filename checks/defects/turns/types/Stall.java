import io.tenure.api.*;
import java.time.*;
import java.util.*;

/** Turns that make independent calls, and the objects that they call. */
public final class Stall extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);
  private final DurableLog<String> lines = log("lines", String.class);

  public long next() {
    return count.update(n -> n + 1);
  }

  @ReadOnly
  public long count() {
    return count.get();
  }

  public void record(String line) {
    lines.append(line);
  }

  @ReadOnly
  public List<String> lines() {
    return lines.last(1000);
  }

  public void work(long millis) throws InterruptedException {
    Thread.sleep(millis);
  }

  private ObjectRef<Stall> stall(String role) {
    return object(Stall.class, name().split("-")[0] + "-" + role);
  }

  public void plan(String job) {
    setAlarm(job, now());
  }

  /** The very first attempt that is counted throws. */
  @Override
  protected void onAlarm(Alarm alarm) {
    if (stall("attempts").independently().call(Stall::next) == 1) {
      throw new IllegalStateException("not yet");
    }
    if (alarm.name().equals("order")) {
      try {
        stall("supplier").within(Duration.ofSeconds(1)).call(Stall::supply);
      } catch (CallFailed e) {
        drawTicket();
      }
    } else {
      stall("till").call(Stall::chargeNow);
      stall("stock").call(Stall::next);
    }
    lines.append("done");
  }

  private void drawTicket() {
    long ticket = stall("ids").independently().call(Stall::next);
    stall("audit").independently().call(Stall::record, ticket + " for " + name());
  }

  public void supply() throws InterruptedException {
    drawTicket();
    Thread.sleep(1500);
  }

  public void chargeNow() {
    stall("audit").independently("stamp").call(Stall::record, now().toString());
  }

  /** Holds the stock for a moment, and then needs the shop. */
  public void restock(long millis) {
    stall("stock").call(Stall::next);
    stall("lorry").call(Stall::work, millis);
    stall("shop").call(Stall::next);
  }

  /** Makes independent calls, and saves how many milliseconds each took. */
  public List<String> timeCalls(int calls, long millis, boolean inFinally) {
    for (int i = 0; i < calls; i++) {
      Instant began = now();
      Runnable note = () -> lines.append("" + Duration.between(began, now()).toMillis());
      try {
        stall("worker").independently("work " + i).call(Stall::work, millis);
        if (!inFinally) {
          note.run();
        }
      } finally {
        if (inFinally) {
          note.run();
        }
      }
    }
    return lines();
  }

  public List<String> askToTimeCalls(int calls, long millis, boolean inFinally) {
    return stall("timer").call(Stall::timeCalls, calls, millis, inFinally);
  }
}
