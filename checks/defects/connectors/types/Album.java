import io.tenure.api.*;
import java.util.*;

public final class Album extends DurableObject {
  private final Cell<String> saved = cell("saved", "");

  public void upload(String title, long price, byte[] image) { saved.set(title + " for " + price); }

  public void setFlags(long flags) { saved.set(Long.toBinaryString(flags)); }

  @ReadOnly public String saved() { return saved.get(); }
}
