import io.tenure.api.*;
import java.util.List;

public final class Stamper extends DurableObject {
  private final DurableLog<String> lines = log("lines", String.class);

  public String buy() {
    String line = "paid at " + now();
    object(Stamper.class, "card").independently("charge").call(Stamper::note, line);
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

  public void note(String line) {
    lines.append(line);
  }

  @ReadOnly
  public List<String> lines() {
    return lines.last(100);
  }
}
