package io.tenure.simulation;

import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.KeepsInstance;
import io.tenure.api.ReadOnly;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Raw sockets whose messages begin with a letter: "w" is saved and goes to all, "b" only goes to
 * all, "s" is only saved, "e" and "c" are echoed, and "x" fails. What goes to all also says how
 * many have been saved, and whom it goes to.
 */
public class Switchboard extends DurableObject {
  public record Records(List<String> saved, Map<String, Integer> closes, List<String> open) {}

  private final DurableLog<String> saved = log("saved", String.class);
  private final DurableMap<Integer> closes = map("closes", Integer.class);

  /** It counts its instance's messages in a plain field, and tells of them from a timer. */
  @KeepsInstance
  public static class Keeping extends Switchboard {
    private final DurableMap<String> shelf = map("shelf", String.class);
    private int heard;

    @Override
    protected void onText(String socket, String text) {
      heard++;
      if (text.startsWith("t")) {
        var _ =
            turnScheduler()
                .schedule(() -> sendText(socket, "heard " + heard), 50, TimeUnit.MILLISECONDS);
      } else if (text.equals("later")) {
        var _ = turnScheduler().schedule(() -> sendText(socket, text), 5, TimeUnit.MINUTES);
      } else if (text.startsWith("shelf")) {
        sendText(socket, shelf.get(text).length() + " after " + heard);
      } else {
        super.onText(socket, text);
      }
    }

    public void stock(int count) {
      for (int i = 0; i < count; i++) {
        shelf.put("shelf" + i, "x".repeat(10_000));
      }
    }
  }

  @Override
  protected void onText(String socket, String text) {
    switch (text.charAt(0)) {
      case 'e' -> sendText(socket, text);
      case 'b' -> sendText(openSockets(), stamped(text, saved.size()));
      case 'c' -> sendText(callingSocket().orElseThrow(), text);
      case 'w' -> announce(text);
      case 's' -> saved.append(text);
      default -> throw new IllegalStateException("as asked");
    }
  }

  public void announce(String text) {
    String message = stamped(text, saved.size() + 1);
    saved.append(message);
    sendText(openSockets(), message);
  }

  /** The other board's turn is a step of this one's transaction. */
  public void relay(String to, String text) {
    closes.put(text, 0);
    object(Switchboard.class, to).call(Switchboard::announce, text);
  }

  private String stamped(String text, long count) {
    return text + " " + count + " " + String.join(",", openSockets());
  }

  @Override
  protected void onSocketClose(String socket, int code, String reason) {
    closes.put(socket, closes.containsKey(socket) ? -1 : code);
  }

  @ReadOnly
  public Records records() {
    return new Records(saved.last(10_000), closes.all(), openSockets());
  }
}
