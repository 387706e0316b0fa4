import io.tenure.api.*;

public final class Customer extends DurableObject {
  static final class Plan {
    static final Plan BASIC = new Plan(/*basic*/ 10);
    static final Plan PRO = new Plan(/*pro*/ 20);
    final int euros;

    private Plan(int euros) { this.euros = euros; }
  }

  record Account(Plan plan, int visits) {}

  private final Cell<Account> account = cell("account", new Account(Plan.BASIC, 0));

  public void buyPro() { account.set(new Account(Plan.PRO, 0)); }

  public void visit() { account.set(new Account(account.get().plan(), account.get().visits() + 1)); }

  @ReadOnly
  public String plan() {
    Plan plan = account.get().plan();
    return plan == Plan.PRO ? "PRO" : plan == Plan.BASIC ? "BASIC" : "neither";
  }
}
