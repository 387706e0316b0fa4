import io.tenure.api.*;

public final class Teller extends DurableObject {
  public sealed interface Entry {}

  public record Deposit(long amount) implements Entry {}

  public record Withdrawal(long amount) implements Entry {}

  private final Cell<Long> balance = cell("balance", 0L);

  public long deposit(Deposit entry) {
    return balance.update(sum -> sum + entry.amount());
  }
}
