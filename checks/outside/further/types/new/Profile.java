import io.tenure.api.*;

/** The newer version, whose value has one more member. */
public final class Profile extends DurableObject {
  public record Card(long visits, String note) {}

  private final Cell<Card> card = cell("card", new Card(0, null));

  public long visit() { return card.update(old -> new Card(old.visits() + 1, old.note())).visits(); }

  public String annotate(String note) { return card.update(old -> new Card(old.visits(), note)).note(); }

  @ReadOnly
  public Card read() { return card.get(); }
}
