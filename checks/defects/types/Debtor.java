import io.tenure.api.*;
import java.util.*;

/** Pays another object by a call, and then fails until a gate opens. A release without atomic calls leaves such a turn half done. */
public final class Debtor extends DurableObject {
  /** `root` is the kind of turn. While the gate is shut, the turn throws a rejection if `rejects`, and otherwise a time-out. */
  public record Debt(String root, String gate, boolean rejects, boolean byClock) {}

  record Start(Debt debt) implements Effect {
    public String run(Context context) { return ""; }
  }

  private final Cell<Debt> planned = cell("planned", Debt.class);
  private final Cell<Long> count = cell("count", 0L);

  public void begin(Debt debt) {
    switch (debt.root) {
      case "client" -> settle(debt);
      case "message" -> other(name() + "-desk").send(Debtor::forward, name(), debt);
      case "undelivered" -> other(name() + "-desk").send(Debtor::refuse, debt);
      case "effect" -> startEffect(new Start(debt));
      default -> {
        planned.set(debt);
        setAlarm("pay", now());
      }
    }
  }

  public void forward(String to, Debt debt) { other(to).send(Debtor::settle, debt); }

  public void refuse(Debt debt) { throw new Rejected("the hook is to pay"); }

  @Override
  protected void onAlarm(Alarm alarm) { settle(planned.get()); }

  @Override
  protected void onUndelivered(Undelivered message) {
    if (message.method().equals("refuse")) settle(message.argument("debt", Debt.class));
  }

  @Override
  protected void onEffect(EffectResult result) { settle(((Start) result.effect()).debt); }

  public void settle(Debt debt) {
    long millis = debt.byClock ? now().toEpochMilli() : 0;
    other(name() + "-bank" + millis % 2).call(Debtor::pay, millis);
    if (other(debt.gate).call(Debtor::count) == 0) {
      throw debt.rejects ? new Rejected("the gate is shut") : new CallFailed("timeout", "the gate is shut");
    }
    pay(0);
  }

  /** Counts here and in the callee, and names the builds that ran the two. */
  public String relay(String to) {
    String calleesBuild = other(to).call(Debtor::pay, 0L);
    return pay(0) + " to " + calleesBuild;
  }

  public String pay(long millis) {
    count.update(n -> n + 1);
    return config("build");
  }

  @ReadOnly
  public long count() { return count.get(); }

  private ObjectRef<Debtor> other(String name) { return object(Debtor.class, name); }
}
