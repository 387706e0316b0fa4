import io.tenure.api.*;

/** The older version, which knows no notes. */
public final class Profile extends DurableObject {
  public record Card(long visits) {}

  private final Cell<Card> card = cell("card", new Card(0));

  public long visit() { return card.update(old -> new Card(old.visits() + 1)).visits(); }
}
