import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.api.*;
import java.util.*;
import java.util.concurrent.*;

/** Shows edits at once, and saves them once the room has been quiet for a second. Readers only move their cursors. */
@KeepsInstance
public final class Pad extends DurableObject {
  private final DurableLog<String> lines = log("lines", String.class, 100);
  private final List<String> unsaved = new ArrayList<>();
  private final Set<String> readers = new HashSet<>();
  private ScheduledFuture<?> pending;

  @Override
  protected void onConnect(Connection connection) {
    if (connection.isReadOnly()) readers.add(connection.socket());
  }

  @Override
  protected void onText(String socket, String text) {
    if (!readers.contains(socket)) unsaved.add(text);
    sendText(openSockets(), text);
    var earlier = pending;
    pending = turnScheduler().schedule(this::save, 1000, MILLISECONDS);
    if (earlier != null) earlier.cancel(false);
  }

  private void save() {
    unsaved.forEach(lines::append);
    unsaved.clear();
  }

  public List<String> saved() {
    return lines.last(100);
  }
}
