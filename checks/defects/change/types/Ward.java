import io.tenure.api.*;

/** Its hooks save texts after its calls have ended. */
public final class Ward extends DurableObject {
  record Lookup(String text) implements Effect {
    @Override
    public String run(Context context) throws InterruptedException {
      Thread.sleep(3000);
      return text;
    }
  }

  private final DurableLog<String> notes = log("notes", String.class);

  public void lookUp(String text) {
    startEffect(new Lookup(text));
  }

  @Override
  protected void onEffect(EffectResult result) {
    notes.append(result.value().as(String.class));
  }

  @Override
  protected void onText(String socket, String text) {
    notes.append(text);
    sendText(socket, "saved");
  }

  @Override
  protected void onSocketClose(String socket, int code, String reason) {
    notes.append("SECRET-left.");
  }

  public void apply(String to) {
    object(Ward.class, to).send(Ward::refuse);
  }

  public void refuse() {
    throw new Rejected("SECRET-reason.");
  }

  @Override
  protected void onUndelivered(Undelivered message) {}
}
