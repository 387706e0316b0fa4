import com.fasterxml.jackson.annotation.*;
import io.tenure.api.*;
import java.util.*;

/** Returns values that have a computed getter beside an any-setter or an alias, and the same without the getter. */
public final class Parcels extends DurableObject {
  public static class Counts {
    @JsonAnySetter @JsonAnyGetter final Map<String, Integer> all = new TreeMap<>();

    @Override
    public String toString() { return all.toString(); }
  }

  public static final class SummedCounts extends Counts {
    public int getTotal() { return all.values().stream().mapToInt(it -> it).sum(); }
  }

  public record Delay(@JsonAlias("seconds") long time) {}

  public record ShownDelay(@JsonAlias("seconds") long time) {
    public long getSeconds() { return time / 1000; }
  }

  public Counts counts() { return filled(new Counts()); }

  public SummedCounts summedCounts() { return filled(new SummedCounts()); }

  public Delay delay() { return new Delay(5000); }

  public ShownDelay shownDelay() { return new ShownDelay(5000); }

  public List<String> fetch(boolean withGetters) {
    var source = object(Parcels.class, "source");
    return withGetters
        ? List.of("" + source.call(Parcels::summedCounts), "" + source.call(Parcels::shownDelay).time())
        : List.of("" + source.call(Parcels::counts), "" + source.call(Parcels::delay).time());
  }

  private static <T extends Counts> T filled(T counts) {
    counts.all.putAll(Map.of("a", 2, "b", 3));
    return counts;
  }
}
