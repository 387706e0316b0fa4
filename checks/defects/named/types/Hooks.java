import io.tenure.api.*;
import java.util.*;

public final class Hooks {
  /** A webhook that accepts the signatures that begin with "good". Its path says how it acts. */
  public static final class Hook extends DurableObject {
    private final DurableLog<String> lines = log("lines", String.class);

    public String note(String line) { lines.append(line); return "secret" + lines.size(); }
    public String noteApart() { return card().independently().call(Hook::note, "x"); }
    @ReadOnly public int count() { return (int) lines.size(); }
    @ReadOnly public int total() { return count() + card().call(Hook::count); }
    private ObjectRef<Hook> card() { return object(Hook.class, name().split("\\.")[0] + ".card"); }

    @Public(paths = "/*", creates = true)
    @Override protected WebResponse onRequest(WebRequest request) {
      String way = request.segments().getFirst();
      boolean isSigned = request.header("Signature").orElse("").startsWith("good");
      if (!isSigned && !way.endsWith("late")) return way.equals("quiet") ? WebResponse.text(200, "ok") : WebResponse.empty(401);
      String answer = switch (way) {
        case "call", "call-late" -> card().call(Hook::note, "x");
        case "apart", "apart-late" -> card().independently().call(Hook::note, "x");
        case "callee", "callee-late" -> object(Hook.class, name() + ".clerk").call(Hook::noteApart);
        case "send" -> { card().send(Hook::note, "x"); yield "secret"; }
        case "id", "id-late" -> note("x") + randomId();
        default -> note("x");
      };
      return isSigned ? WebResponse.text(200, answer) : WebResponse.text(200, "ok");
    }
  }
}
