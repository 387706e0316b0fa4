import io.tenure.api.*;
import java.util.List;

/** Runs the steps that it is given. Any word that is no step is emitted. */
public final class Diary extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public void run(String steps) {
    for (String step : steps.split(" ")) {
      switch (step) {
        case "drop" -> dropEvents();
        case "delete" -> deleteObject();
        case "throw" -> throw new Rejected("as asked");
        case "count" -> count.update(n -> n + 1);
        case "call" -> ask(name() + "-peer", List.of("count"));
        default -> emit(step);
      }
    }
  }

  public void ask(String other, List<String> turns) {
    turns.forEach(steps -> object(Diary.class, other).call(Diary::run, steps));
  }
}
