import io.tenure.api.*;
import java.util.*;

public final class EscapingMap extends DurableObject {
  public static final class Attributes extends HashMap<String, String> {
    @Override
    public String put(String name, String text) {
      return super.put(name, text.replace("&", "&amp;"));
    }
  }

  private final Cell<Attributes> attributes = cell("attributes", Attributes.class);

  public String write() {
    var value = new Attributes();
    value.put("title", "a & b");
    attributes.set(value);
    return value.toString();
  }

  @ReadOnly
  public String read() {
    return attributes.get().toString();
  }
}
