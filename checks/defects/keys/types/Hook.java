import io.tenure.api.*;
import java.time.*;

/** Plays the shop, the bank and the warehouse, by its name. */
public final class Hook extends DurableObject {
  private final Cell<String> notes = cell("notes", "");

  public String note(String text) { return notes.update(all -> (all + " " + text).strip()); }
  public String notes() { return notes.get(); }
  public void busy(long millis) throws Exception { Thread.sleep(millis); }

  /** The bank is slow for its first customer. */
  public String charge(String id) throws Exception {
    if (notes.get().isEmpty()) Thread.sleep(2000);
    return note(id);
  }

  @Override
  @Public(creates = true)
  protected WebResponse onRequest(WebRequest request) {
    String id = randomId();
    if (request.path().equals("/pay")) {
      // An invoice is paid once. Its receipt is the same in every attempt under one key.
      if (notes.get().isEmpty()) note(id);
      return WebResponse.text(200, id);
    }
    object(Hook.class, name() + "-stock").within(Duration.ofSeconds(1)).call(Hook::note, id);
    object(Hook.class, name() + "-bank").independently().within(Duration.ofSeconds(1)).call(Hook::charge, id);
    return WebResponse.text(200, note(id));
  }
}
