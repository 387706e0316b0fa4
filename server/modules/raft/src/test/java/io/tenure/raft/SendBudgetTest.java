package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.SendBudget.Account;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SendBudgetTest {
  private static final int MIB = 1 << 20;

  private final SendBudget budget = new SendBudget(16 * MIB);
  private final Account first = budget.new Account("c");
  private final Account second = budget.new Account("c");
  private final List<Account> resumed = new ArrayList<>();

  @Test
  void onePeerHasALargeEntryOutstanding_onlySmallEntriesAndOtherPeersGoOn() {
    assertThat(take(first, 15 * MIB)).isTrue();

    assertThat(take(first, 15 * MIB)).isFalse();
    assertThat(take(second, 15 * MIB)).isFalse();
    assertThat(take(budget.new Account("c"), 1000)).isTrue();
    assertThat(take(budget.new Account("b"), 15 * MIB)).isTrue();
  }

  @Test
  void roomIsMade_theGroupThatHasWaitedGetsIt() {
    take(first, 15 * MIB);
    take(second, 15 * MIB);

    first.release(15 * MIB);

    assertThat(resumed).containsExactly(second);
    assertThat(take(first, 15 * MIB)).isFalse();
    assertThat(take(second, 15 * MIB)).isTrue();
  }

  @Test
  void groupClosesOrNeverUsesItsTurn_theNextGetsTheRoom() {
    Account third = budget.new Account("c");
    List.of(first, second, third).forEach(account -> take(account, 15 * MIB));

    first.close();
    IntStream.range(0, 8).forEach(_ -> second.tick());

    assertThat(resumed).containsExactly(second, third);
  }

  private boolean take(Account account, long bytes) {
    return account.tryToTake(bytes, () -> resumed.add(account));
  }
}
