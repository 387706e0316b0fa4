import io.tenure.api.*;
import java.util.*;
import java.util.stream.IntStream;

/** Many maps, whose names begin with each other's, and steps on runs of them. */
public final class Cabinet extends DurableObject {
  public record Step(String op, int from, int count, int stride, String key, int pad) {}

  public record Result(long turn, List<Integer> hashes) {}

  private final List<DurableMap<String>> drawers = IntStream.range(0, 1000).mapToObj(i -> map("d" + i, String.class)).toList();

  public Result run(List<Step> steps, String tag, boolean fails) {
    List<Integer> hashes = new ArrayList<>();
    for (Step step : steps) {
      var seen = new StringBuilder();
      if (step.op.equals("delete")) deleteObject();
      for (int i = 0; i < step.count; i++) {
        DurableMap<String> drawer = drawers.get((step.from + i * step.stride) % drawers.size());
        switch (step.op) {
          case "put" -> drawer.put(step.key, tag + ":" + "p".repeat(step.pad));
          case "clear" -> drawer.clear();
          case "read" -> drawer.all().forEach((key, value) -> seen.append(key).append(value.split(":")[0]));
          default -> {}
        }
        seen.append(',');
      }
      if (step.op.equals("read")) hashes.add(seen.toString().hashCode());
    }
    if (fails) throw new Rejected("as asked");
    return new Result(emit(tag), hashes);
  }
}
