import io.tenure.api.*;

public final class Purse extends DurableObject {
  public sealed interface Entry {}

  public record Deposit(long amount) implements Entry {}

  public record Withdrawal(long amount) implements Entry {}

  private final Cell<Long> balance = cell("balance", 100L);

  public void pay(String to, long amount) {
    balance.update(sum -> sum - amount);
    object(Purse.class, to).send(Purse::receive, new Deposit(amount));
  }

  public void receive(Deposit entry) {
    java.util.concurrent.locks.LockSupport.parkNanos(200_000_000);
    throw new Rejected("closed", "this purse is closed");
  }

  @Override
  protected void onUndelivered(Undelivered payment) {
    balance.update(sum -> sum + payment.argument("entry", Deposit.class).amount());
  }

  @ReadOnly
  public long balance() {
    return balance.get();
  }
}
