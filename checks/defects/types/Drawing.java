import com.fasterxml.jackson.annotation.*;
import io.tenure.api.*;
import java.math.BigDecimal;
import java.util.*;

public final class Drawing extends DurableObject {
  /** Jackson writes this name after the other members. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Group.class, name = "group"))
  public interface Shape {}

  public record Group(List<Shape> parts, int[] points) implements Shape {
    @JsonProperty
    public String kind() {
      return "group";
    }
  }

  /** And this one before them. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Layer.class, name = "layer"))
  public interface Sheet {}

  public record Layer(List<Sheet> parts, int[] points) implements Sheet {}

  public static final class Prices {
    @JsonMerge public Map<BigDecimal, String> merged = new TreeMap<>();
  }

  public record PlainPrices(TreeMap<BigDecimal, String> merged) {}

  private final Cell<Json> saved = cell("saved", Json.class);

  public void save(int depth, int count, boolean nameFirst) {
    int[] points = new int[count];
    Arrays.fill(points, 7);
    Shape shape = new Group(List.of(), points);
    Sheet sheet = new Layer(List.of(), points);
    for (int i = 0; i < depth; i++) {
      shape = new Group(List.of(shape), new int[0]);
      sheet = new Layer(List.of(sheet), new int[0]);
    }
    saved.set(Json.of(nameFirst ? sheet : shape));
  }

  @ReadOnly
  public int parts(boolean nameFirst) {
    Json json = saved.get();
    return nameFirst ? ((Layer) json.as(Sheet.class)).parts().size() : ((Group) json.as(Shape.class)).parts().size();
  }

  public String merge(Prices prices) {
    return prices.merged.toString();
  }

  public String plain(PlainPrices prices) {
    return prices.merged().toString();
  }
}
