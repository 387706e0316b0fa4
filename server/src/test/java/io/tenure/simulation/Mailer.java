package io.tenure.simulation;

import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.cluster.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Sends messages and starts effects, and has no hook to hear that they failed. */
public final class Mailer extends DurableObject {
  /** Of this thread's simulation. While it is set, work whose token starts with "bad" fails. */
  static final ThreadLocal<Boolean> HAS_BUG = ThreadLocal.withInitial(() -> true);

  /** The key of each run of an effect in this thread's simulation. */
  static final ThreadLocal<List<String>> EFFECT_KEYS = ThreadLocal.withInitial(ArrayList::new);

  /** While it is set, no effect's input can be read. */
  static final ThreadLocal<Boolean> REFUSES_INPUTS = ThreadLocal.withInitial(() -> false);

  record Errand(String token) implements Effect {
    Errand {
      if (REFUSES_INPUTS.get()) {
        throw new IllegalArgumentException("another form");
      }
    }

    @Override
    public String run(Context context) {
      EFFECT_KEYS.get().add(context.key());
      check(token);
      return token;
    }
  }

  private final DurableLog<String> received = log("received", String.class);

  public void post(String to, List<String> tokens) {
    tokens.forEach(token -> object(Mailer.class, to).send(Mailer::take, token));
  }

  public void postTo(String type, String method) {
    object(type, "x").send(method, Map.of("token", "stray"));
  }

  public void start(String token) {
    startEffect(new Errand(token));
  }

  public void take(String token) {
    check(token);
    received.append(token);
  }

  @ReadOnly
  public List<String> received() {
    return received.last(Integer.MAX_VALUE);
  }

  private static void check(String token) {
    if (token.startsWith("junk")) {
      throw new Rejected("junk", "nobody wants this");
    } else if (token.startsWith("bad") && HAS_BUG.get()) {
      throw new IllegalStateException("a bug");
    }
  }
}
