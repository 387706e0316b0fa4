package stored;

import io.tenure.api.*;

/** Pays its bank by a call that stays done, and then fails for as long as the old release runs. */
public final class Debtor extends Tally {
  /**
   * @param root the kind of turn that pays
   * @param rejects whether that turn then throws a rejection, or else a timeout
   * @param byClock whether its call passes the time
   */
  public record Debt(String root, boolean rejects, boolean byClock) {}

  record Start(Debt debt) implements Effect {
    @Override
    public String run(Context context) {
      return "";
    }
  }

  private final Cell<Debt> planned = cell("planned", Debt.class);

  public void begin(Debt debt) {
    ObjectRef<Debtor> desk = object(Debtor.class, name() + "-desk");
    switch (debt.root) {
      case "client" -> settle(debt);
      case "message" -> desk.send(Debtor::forward, name(), debt);
      case "undelivered" -> desk.send(Debtor::refuse, debt);
      case "effect" -> startEffect(new Start(debt));
      default -> {
        planned.set(debt);
        setAlarm("pay", now());
      }
    }
  }

  public void forward(String to, Debt debt) {
    object(Debtor.class, to).send(Debtor::settle, debt);
  }

  public void refuse(Debt debt) {
    throw new Rejected("the hook is to pay");
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    settle(planned.get());
  }

  @Override
  protected void onUndelivered(Undelivered message) {
    if (message.method().equals("refuse")) {
      settle(message.argument("debt", Debt.class));
    }
  }

  @Override
  protected void onEffect(EffectResult result) {
    settle(((Start) result.effect()).debt);
  }

  public void settle(Debt debt) {
    String payment = debt.byClock ? "payment at " + now().toEpochMilli() : "payment";
    String receipt = Calls.lasting(object(Tally.class, name() + "-bank")).call(Tally::add, payment);
    if (Era.isOld()) {
      throw debt.rejects ? new Rejected("not yet") : new CallFailed("timeout", "not yet");
    }
    add("settled with " + receipt + ",");
  }
}
