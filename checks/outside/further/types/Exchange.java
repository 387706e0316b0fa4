import io.tenure.api.*;
import java.util.*;

/** Raw sockets for raw.js. A message is a JSON string whose first letter says what becomes of it. */
public class Exchange extends DurableObject {
  /** It is saved if its text begins with "w". Either way, `count` is how many have been saved. */
  public record Note(String text, long count, List<String> to) {}

  public record Records(List<Note> saved, List<String> open, Map<String, Integer> closes) {}

  private final DurableLog<Note> saved = log("saved", Note.class);
  private final DurableMap<Integer> closes = map("closes", Integer.class);

  /** It holds its notes back in a field, and sends them from a timer. */
  @KeepsInstance
  public static final class KeptExchange extends Exchange {
    private final List<Runnable> unsent = new ArrayList<>();

    @Override
    void send(List<String> to, String json) {
      unsent.add(() -> sendText(to, json));
      if (unsent.size() == 1) {
        turnScheduler().schedule(() -> {
          unsent.forEach(Runnable::run);
          unsent.clear();
        }, 15, java.util.concurrent.TimeUnit.MILLISECONDS);
      }
    }
  }

  @Override
  protected void onConnect(Connection connection) {
    sendText(connection.socket(), Json.of(Map.of("you", connection.socket())).toString());
  }

  @Override
  protected void onText(String socket, String json) {
    String text = Json.parse(json).as(String.class);
    boolean isSaved = text.startsWith("w") || text.startsWith("x");
    var note = new Note(text, saved.size() + (isSaved ? 1 : 0), text.startsWith("e") ? List.of(socket) : openSockets());
    if (isSaved) saved.append(note);
    send(note.to(), Json.of(note).toString());
    if (text.startsWith("x")) throw new Rejected("as asked");
  }

  void send(List<String> to, String json) {
    sendText(to, json);
  }

  @Override
  protected void onSocketClose(String socket, int code, String reason) {
    closes.put(socket, closes.containsKey(socket) ? closes.get(socket) + 1 : 1);
  }

  @ReadOnly
  public Records records() {
    return new Records(saved.last(1_000_000), openSockets(), closes.all());
  }
}
