import io.tenure.api.*;

/** The same work as a call and as a raw message: a text that begins with "w" is also saved. */
public class Notes extends DurableObject {
  private final Cell<String> last = cell("last", "");

  public static final class GuardedNotes extends Notes {
    private final Cell<Boolean> isLocked = cell("locked", false);

    @Override
    protected void onClientCall(ClientCall call) {
      if (isLocked.get() && !call.isReadOnly()) throw new Rejected("locked");
    }
  }

  @KeepsInstance
  public static class KeptNotes extends Notes {}

  /** It answers each message from a timer. */
  public static final class TimedNotes extends KeptNotes {
    @Override
    protected void onText(String socket, String text) {
      turnScheduler().execute(() -> super.onText(socket, text));
    }
  }

  /** All its sockets hear of each write: as an event, or as a raw message. */
  public static final class SharedNotes extends DurableObject {
    private final Cell<String> last = cell("last", "");

    public void write(String text) {
      last.set(text);
      emit(text);
    }

    @Override
    protected void onText(String socket, String text) {
      last.set(text);
      sendText(openSockets(), text);
    }
  }

  @ReadOnly
  public String echo(String text) {
    return text;
  }

  public String write(String text) {
    last.set(text);
    return text;
  }

  @Override
  protected void onText(String socket, String text) {
    sendText(socket, text.startsWith("w") ? write(text) : text);
  }
}
