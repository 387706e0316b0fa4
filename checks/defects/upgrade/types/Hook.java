import io.tenure.api.*;
import java.time.*;
import java.util.*;

/** Plays the shop, the bank and the warehouse, by its name. */
public final class Hook extends DurableObject {
  private final Cell<String> notes = cell("notes", "");

  public String note(String text) { return notes.update(all -> (all + " " + text).strip()); }
  public String notes() { return notes.get(); }
  public void busy(long millis) throws Exception { Thread.sleep(millis); }
  public String upload(byte[] data, String title, Optional<String> folder) { return note(title); }

  @Override
  @Public(creates = true)
  protected WebResponse onRequest(WebRequest request) {
    switch (request.path()) {
      case "/order", "/plain-order" -> {
        String id = request.path().equals("/order") ? randomId() : request.text();
        object(Hook.class, name() + "-bank").independently().call(Hook::note, id);
        object(Hook.class, name() + "-stock").within(Duration.ofSeconds(1)).call(Hook::note, id);
        return WebResponse.text(200, note(id));
      }
      case "/forward" -> { return WebResponse.text(200, object(Hook.class, name() + "-bank").call(Hook::note, request.text())); }
      default -> { return WebResponse.text(200, note(request.text())); }
    }
  }
}
