import io.tenure.api.*;
import java.time.*;

/** A team books the sum of some accounts. Clients ask it for that, and so does its parent. */
public final class Team extends DurableObject {
  private final Cell<Long> booked = cell("booked", 0L);

  public long open() { return booked.update(n -> n + 1); }
  @ReadOnly public long balance() { return booked.get(); }

  public long book(int accounts) {
    long sum = 0;
    for (int i = 0; i < accounts; i++) sum += object(Team.class, "account" + i).call(Team::balance);
    booked.set(sum);
    return sum;
  }

  public long close(String team, int accounts) {
    return object(Team.class, team).within(Duration.ofSeconds(6)).call(Team::book, accounts);
  }
}
