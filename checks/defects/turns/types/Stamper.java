import io.tenure.api.*;
import java.util.List;

public final class Stamper extends DurableObject {
  private final DurableLog<String> lines = log("lines", String.class);

  public String buy() {
    String line = object(Stamper.class, "card").independently("charge").call(Stamper::note, "paid at " + now());
    object(Stamper.class, "clerk").call(Stamper::audit);
    object(Stamper.class, "shelf").call(Stamper::search);
    return line;
  }

  public void audit() {
    object(Stamper.class, "card").independently("seen").call(Stamper::note, "seen at " + now());
  }

  public void search() throws InterruptedException {
    Thread.sleep(2000);
  }

  public String note(String line) {
    lines.append(line);
    return line;
  }

  @ReadOnly
  public List<String> lines() {
    return lines.last(100);
  }
}
