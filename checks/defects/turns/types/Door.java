import io.tenure.api.*;
import java.util.*;

/** A visitor, a door, an account and an audit log. The names of one round share what comes before the dash. */
public final class Door extends DurableObject {
  private final DurableLog<String> lines = log("lines", String.class);

  private ObjectRef<Door> the(String role) { return object(Door.class, name().split("-")[0] + "-" + role); }

  public void knock(long millis) {
    the("door").send(Door::open, millis);
    the("door").send(Door::note, "the next message");
  }

  public void open(long millis) { the("account").within(java.time.Duration.ofSeconds(2)).independently().call(Door::logIn, millis); }

  public void logIn(long millis) throws InterruptedException {
    the("audit").independently("failed login").call(Door::note, "failed login at " + now());
    Thread.sleep(millis);
    throw new Rejected("wrong_password", "wrong password");
  }

  public void note(String line) { lines.append(line); }

  @Override
  protected void onUndelivered(Undelivered message) { lines.append(message.failure().code()); }

  @ReadOnly
  public List<String> lines() { return lines.last(100); }
}
