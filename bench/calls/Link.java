import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.util.List;

/** A counter that can also call others. Each of its turns writes, and returns what its calls returned. */
public final class Link extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public List<Long> relay(String kind, List<String> callees) {
    List<Long> results = callees.stream().map(callee -> call(kind, callee)).toList();
    add();
    return results;
  }

  private long call(String kind, String name) {
    var callee = object(Link.class, name);
    return switch (kind) {
      case "independent" -> callee.independently().call(Link::add);
      case "reading" -> callee.call(Link::get);
      default -> callee.call(Link::add);
    };
  }

  public long add() {
    return count.update(n -> n + 1);
  }

  @ReadOnly
  public long get() {
    return count.get();
  }
}
