import io.tenure.api.*;
import java.util.Map;

/** Counts aloud to each of its sockets, from 1, so that every lost message leaves a gap. features/whispers.js judges it. */
public final class Wh extends DurableObject {
  public record Listener(String socket, int count) {}

  private final DurableMap<Listener> listeners = map("listeners", Listener.class);

  @Override
  protected void onConnect(Connection connection) { countTo(connection.parameters().get("who"), new Listener(connection.socket(), 0)); }

  public void count() { listeners.all().forEach(this::countTo); }

  /** Stops counting to that socket, and says how far it got. */
  public int dismiss(String who) {
    Listener listener = listeners.get(who);
    listeners.remove(who);
    return listener == null ? 0 : listener.count();
  }

  private void countTo(String who, Listener listener) {
    listeners.put(who, new Listener(listener.socket(), listener.count() + 1));
    sendTo(listener.socket(), Map.of("who", who, "number", listener.count() + 1));
  }
}
