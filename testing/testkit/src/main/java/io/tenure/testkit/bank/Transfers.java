package io.tenure.testkit.bank;

import io.tenure.testkit.bank.Step.Caught;
import io.tenure.testkit.bank.Step.Ending;
import io.tenure.testkit.bank.Step.Extra;
import io.tenure.testkit.bank.Step.Kind;
import io.tenure.testkit.bank.Transfer.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws random transfers between a few accounts, and keeps the record of what clients saw. There
 * are so few accounts that calls cross, nest, repeat and come back to their callers all the time.
 */
public final class Transfers {
  static final int USUAL_TIMEOUT_MILLIS = 5000;
  private static final int DEEPEST = 3;

  record Event(String account, long number, int digest) {}

  private final String bank;
  private final List<String> accounts;
  private final SplittableRandom random;
  private final List<Transfer> drawn = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private Kind looseRead = Kind.PEEK;

  /** The bank's name begins that of each account, and must be new to the cluster. */
  public Transfers(String bank, int accounts, SplittableRandom random) {
    this.bank = bank;
    this.accounts = IntStream.range(0, accounts).mapToObj(i -> bank + "." + i).toList();
    this.random = random;
  }

  /** From now on every read takes a lock, so that nothing may rely on a clock. */
  public void drawNoPeeks() {
    looseRead = Kind.LOCK;
  }

  /** The accounts that most steps use. */
  public List<String> busyAccounts() {
    return accounts;
  }

  /** Those, the archive, and the accounts that only one step has used. */
  public synchronized List<String> allAccounts() {
    Stream<String> used = drawn.stream().flatMap(it -> it.step.tree()).map(Step::account);
    return Stream.concat(used, Stream.of(bank + ".archive")).distinct().toList();
  }

  /** All times come from one clock, in any unit. */
  public synchronized Transfer draw(long now) {
    Root root = chance(0.75) ? Root.CLIENT : pick(List.of(Root.values()));
    Kind kind =
        root != Root.CLIENT || chance(0.65) ? Kind.PAY : chance(0.5) ? Kind.LOCK : looseRead;
    var transfer = new Transfer(root, step(root, "t" + drawn.size(), kind, 0, List.of()), now);
    drawn.add(transfer);
    return transfer;
  }

  /** Adds a client's transfer that a test has planned itself. */
  public synchronized Transfer add(Step root, long now) {
    drawn.add(new Transfer(Root.CLIENT, root, now));
    return drawn.getLast();
  }

  /** Notes an event that a socket has received. */
  public synchronized void heard(String account, long number, int digest) {
    events.add(new Event(account, number, digest));
  }

  synchronized List<Transfer> drawn() {
    return List.copyOf(drawn);
  }

  synchronized List<Event> events() {
    return List.copyOf(events);
  }

  private Step step(Root root, String id, Kind kind, long amount, List<String> callers) {
    String account = account(root, id, callers);
    List<String> chain = Stream.concat(callers.stream(), Stream.of(account)).toList();
    boolean callsOthers = chain.size() <= DEEPEST && chance(callers.isEmpty() ? 0.8 : 0.25);
    List<Step> calls = new ArrayList<>();
    while (callsOthers && calls.size() < 3 && (calls.isEmpty() || chance(0.4))) {
      Kind calleeKind = calleeKind(root, kind);
      long share = kind == Kind.PAY && calleeKind == Kind.PAY ? random.nextInt(1, 1000) : 0;
      calls.add(step(root, id + "." + calls.size(), calleeKind, share, chain));
    }
    // Only a client hears of a failure. Any other root must get through, or it would never end.
    boolean mustSucceed = root != Root.CLIENT && callers.isEmpty();
    boolean mustBeCaught = root != Root.CLIENT && callers.size() == 1;
    boolean isHurried = chance(0.1);
    Ending ending =
        mustSucceed || chance(0.88) ? Ending.RETURN : chance(0.8) ? Ending.REJECT : Ending.CRASH;
    Caught caught =
        isHurried || chance(0.3)
            ? Caught.ALL
            : mustBeCaught || chance(0.4) ? Caught.ALL_BUT_TIMEOUTS : Caught.NONE;
    int timeoutMillis = isHurried ? random.nextInt(1, 300) : USUAL_TIMEOUT_MILLIS;
    Extra extra = kind == Kind.PAY && chance(0.3) ? extra(account) : Extra.NONE;
    return new Step(id, account, kind, amount, extra, ending, caught, timeoutMillis, calls);
  }

  private String account(Root root, String id, List<String> callers) {
    if (chance(0.05)) {
      return bank + ".new-" + id.replace('.', '-');
    }
    boolean mayComeBack = chance(0.1);
    boolean setsAlarm = root == Root.ALARM && callers.isEmpty();
    return pick(
        accounts.stream()
            .filter(account -> mayComeBack || !callers.contains(account))
            .filter(account -> !(setsAlarm && getsDeleted(account)))
            .toList());
  }

  /** An alarm's or a hook's next attempt makes its independent calls anew, so these make none. */
  private Kind calleeKind(Root root, Kind caller) {
    if (caller == Kind.PEEK) {
      return Kind.PEEK;
    }
    if ((root == Root.CLIENT || root == Root.MESSAGE) && chance(0.1)) {
      return Kind.INDEPENDENT;
    }
    return chance(caller == Kind.LOCK ? 0.3 : 0.65)
        ? Kind.PAY
        : chance(0.65) ? Kind.LOCK : looseRead;
  }

  private Extra extra(String account) {
    Extra third = getsDeleted(account) ? Extra.DELETION : Extra.ALARM;
    return pick(List.of(Extra.MESSAGE, Extra.EFFECT, third));
  }

  /** Deletion clears alarms, so the one account that gets deleted sets none. */
  private boolean getsDeleted(String account) {
    return account.equals(accounts.getFirst());
  }

  private boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
