import io.tenure.api.*;
import java.util.List;

public final class Outline extends DurableObject {
  public sealed interface Part {}

  public record Section(List<Section> sections, int[] marks) implements Part {}

  public record Group(List<Part> sections, int[] marks) implements Part {}

  public record Plain(List<Plain> sections, int[] marks) {}

  public int variant(Section outline) {
    return outline.sections().size();
  }

  public int sealed(Part outline) {
    return 1;
  }

  public int plain(Plain outline) {
    return outline.sections().size();
  }
}
