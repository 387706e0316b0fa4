import io.tenure.api.*;

/** Admits a socket if there is room, which only takes a look at its guests. The name says how it counts them. */
public final class Lobby extends DurableObject {
  private final DurableMap<Boolean> guests = map("guests", Boolean.class);

  public void enter(String guest) { guests.put(guest, true); }

  public void close() { deleteObject(); }

  @Override
  protected void onConnect(Connection connection) {
    long count = name().startsWith("size") ? guests.size() : guests.all().size();
    if (count >= 10) throw new Rejected("the lobby is full");
  }
}
