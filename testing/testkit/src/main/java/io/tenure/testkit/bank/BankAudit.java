package io.tenure.testkit.bank;

import io.tenure.testkit.bank.Step.Caught;
import io.tenure.testkit.bank.Step.Ending;
import io.tenure.testkit.bank.Step.Extra;
import io.tenure.testkit.bank.Step.Kind;
import io.tenure.testkit.bank.Transfer.Answer;
import io.tenure.testkit.bank.Transfer.Root;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Holds the accounts' final books against each other, and against all that clients were told.
 *
 * <p>A transfer has committed if its root has an "out" entry. That entry says which calls returned,
 * and so exactly which other entries must exist. Any further entry is a part of something that was
 * rolled back. Each book also gives the order of its writers, and each read names the version that
 * it saw, so the order of the transactions is looked up and needs no search.
 *
 * <p>Each complaint begins with the name of its rule:
 *
 * <ul>
 *   <li>{@code atomic}: the entries are those of the committed transfers, and no money is lost
 *   <li>{@code once}: no step is applied twice, and a repeat gets the first answer
 *   <li>{@code durable}: what a client was told has happened
 *   <li>{@code refused}: a transfer whose every answer said {@code applied: "no"} left nothing
 *   <li>{@code isolated}: every step and event shows a state that the book has, and a step sees the
 *       earlier steps of its own transaction
 *   <li>{@code serializable}: one order of the transactions fits all books, reads and real time,
 *       also the reads of a turn that has thrown
 *   <li>{@code failure}: no call fails for good unless its plan gives a reason
 * </ul>
 */
public final class BankAudit {
  /** The time of an answer that never came. */
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * {@code versions} has the version at which the transaction holds each account that it locked.
   */
  private record Transaction(String id, long sentAt, long doneAt, Map<String, Long> versions) {}

  private record Read(String transaction, String account, long version) {}

  private final Map<String, List<Entry>> books = new TreeMap<>();
  private final Map<String, Entry> byLabel = new LinkedHashMap<>();
  private final Map<String, String> writers = new HashMap<>();
  private final List<Read> reads = new ArrayList<>();
  private final Set<String> counted = new HashSet<>();
  private final Precedence order = new Precedence();
  private final List<String> complaints = new ArrayList<>();
  private final Map<String, Integer> counts = new TreeMap<>();
  private final List<String> slowSteps = new ArrayList<>();
  private final long cutAt;

  private BankAudit(long cutAt) {
    this.cutAt = cutAt;
  }

  /**
   * Reads the books of a cluster that has come to rest, and judges them.
   *
   * @param pages gives a part of an account's book, from an index on
   */
  public static BankAudit of(Transfers transfers, BiFunction<String, Integer, JsonNode> pages) {
    BankAudit audit = ofBackup(transfers, pages, NEVER);
    for (Transfers.Event event : transfers.events()) {
      audit.demandState(event.account(), event.number(), event.digest(), "an event");
    }
    return audit;
  }

  /** The same for a restored cluster, which owes only what was answered before its backup began. */
  public static BankAudit ofBackup(
      Transfers transfers, BiFunction<String, Integer, JsonNode> pages, long begunAt) {
    var audit = new BankAudit(begunAt);
    transfers.allAccounts().forEach(account -> audit.read(account, pages));
    audit.checkBooks();
    transfers.drawn().forEach(audit::check);
    audit.checkOrder();
    return audit;
  }

  public List<String> complaints() {
    return complaints;
  }

  /** How often each kind of thing happened, so that a test can demand that it did. */
  public Map<String, Integer> counts() {
    return counts;
  }

  /** The ids of the steps whose caller caught a time-out, though no short one was asked for. */
  public List<String> slowSteps() {
    return slowSteps;
  }

  private void read(String account, BiFunction<String, Integer, JsonNode> pages) {
    int from = 0;
    for (JsonNode page = pages.apply(account, 0);
        !page.isEmpty();
        page = pages.apply(account, from)) {
      from += page.size();
      for (JsonNode json : page) {
        Entry entry = JsonMapper.shared().treeToValue(json, Entry.class);
        books.computeIfAbsent(entry.account(), _ -> new ArrayList<>()).add(entry);
      }
    }
  }

  private void checkBooks() {
    long money = 0;
    for (List<Entry> book : books.values()) {
      book.sort(Comparator.comparingLong(Entry::version));
      long version = 0;
      int digest = 0;
      for (Entry entry : book) {
        boolean follows =
            entry.version() == version + 1
                && entry.digest() == 31 * digest + entry.label().hashCode();
        demand(follows, "isolated: %s was not built on the entry before it", entry);
        demand(byLabel.put(entry.label(), entry) == null, "once: %s is there twice", entry);
        version = entry.version();
        digest = entry.digest();
      }
      money += book.getLast().balance();
    }
    demand(money == 0, "atomic: the balances add up to %s", money);
  }

  private void check(Transfer transfer) {
    Step root = transfer.step;
    List<Answer> finals =
        transfer.answers.stream().filter(it -> it.isFinal() && it.time() < cutAt).toList();
    for (int i = 0; i < finals.size(); i++) {
      Answer answer = finals.get(i);
      if (i == 0 || root.kind() == Kind.PEEK) {
        checkAnswer(transfer, answer, root.id() + "'".repeat(i));
      } else {
        Answer first = finals.getFirst();
        boolean isSame = answer.code().equals(first.code()) && answer.json().equals(first.json());
        demand(isSame, "once: %s got %s, and then %s", root.id(), first, answer);
      }
    }
    // No answer tells of these, so the books say whether they have committed.
    for (Step step : root.tree().toList()) {
      Entry last = byLabel.get("out " + step.id());
      if (last != null) {
        demand(transfer.mayHaveApplied(), "refused: %s was applied all the same", step.id());
        if ((step.equals(root) || step.kind() == Kind.INDEPENDENT)
            && !counted.contains(step.id())) {
          commit(
              step.id(),
              step,
              last.outcome().getFirst(),
              transfer.sentAt,
              NEVER,
              chainTo(step, root));
        }
      }
    }
    if (!root.writes() && finals.isEmpty()) {
      adoptUntoldSteps(transfer);
    }
    count((counted.contains(root.id()) ? "committed by " : "not committed by ") + transfer.root);
  }

  /**
   * A root that writes nothing leaves its outcome only in its answer. Without that, any of its
   * calls may have returned, and all that can be checked is their place in the order.
   */
  private void adoptUntoldSteps(Transfer transfer) {
    order.happened(transfer.id(), transfer.sentAt, NEVER);
    for (Step step : transfer.step.tree().toList()) {
      if (byLabel.containsKey("out " + step.id()) && !writers.containsKey("out " + step.id())) {
        claimEntries(step, transfer.id());
      }
    }
  }

  private void checkAnswer(Transfer transfer, Answer answer, String transaction) {
    Step root = transfer.step;
    if (transfer.root != Root.CLIENT) {
      demand(answer.isOk(), "failure: %s was not arranged: %s", root.id(), answer);
      demand(byLabel.containsKey("out " + root.id()), "durable: %s never ran", root.id());
    } else if (answer.isOk()) {
      boolean isThere = !root.writes() || byLabel.containsKey("out " + root.id());
      demand(isThere, "durable: %s was acknowledged, and is lost", root.id());
      commit(transaction, root, outcomeIn(answer), transfer.sentAt, answer.time(), List.of());
    } else {
      demand(mayFail(root, List.of()), "failure: %s got %s", root.id(), answer);
      demand(!byLabel.containsKey("out " + root.id()), "atomic: %s got %s", root.id(), answer);
      if (!answer.json().isEmpty()) {
        count("thrown after calls", root.calls().isEmpty() ? 0 : 1);
        commitIndependent(root, outcomeIn(answer), transfer, answer.time());
        if (root.kind() != Kind.PEEK) {
          String thrown = "the throw of " + transaction;
          order.happened(thrown, transfer.sentAt, answer.time());
          noteLockedReads(thrown, root, outcomeIn(answer), new HashSet<>());
        }
      }
    }
  }

  /**
   * A turn that has thrown counts as one that only read. Its first step in each account saw a
   * committed state, and its later ones saw writes of its own that were dropped.
   */
  private void noteLockedReads(String transaction, Step step, Outcome outcome, Set<String> locked) {
    if (!outcome.hasReturned() || step.kind() == Kind.PEEK || step.kind() == Kind.INDEPENDENT) {
      return;
    }
    if (locked.add(step.account())) {
      demandState(step.account(), outcome.version(), outcome.digest(), step.id());
      reads.add(new Read(transaction, step.account(), outcome.version()));
    }
    for (int i = 0; i < outcome.calls().size(); i++) {
      noteLockedReads(transaction, step.calls().get(i), outcome.calls().get(i), locked);
    }
  }

  /** Of a turn that has thrown, the independent calls stay done. */
  private void commitIndependent(Step step, Outcome outcome, Transfer transfer, long doneAt) {
    if (outcome.hasReturned() && step.kind() == Kind.INDEPENDENT) {
      count("independent before a throw");
      commit(step.id(), step, outcome, transfer.sentAt, doneAt, chainTo(step, transfer.step));
      return;
    }
    for (int i = 0; i < outcome.calls().size(); i++) {
      commitIndependent(step.calls().get(i), outcome.calls().get(i), transfer, doneAt);
    }
  }

  private void commit(
      String id, Step root, Outcome outcome, long sentAt, long doneAt, List<Step> callers) {
    counted.add(root.id());
    order.happened(id, sentAt, doneAt);
    follow(root, outcome, new Transaction(id, sentAt, doneAt, new HashMap<>()), callers);
  }

  /** Checks a step that has returned in a committed transaction, and then its calls in order. */
  private void follow(Step step, Outcome outcome, Transaction transaction, List<Step> callers) {
    count(step.kind() + " at depth " + Math.min(callers.size(), 2));
    demandState(step.account(), outcome.version(), outcome.digest(), step.id());
    Long held = transaction.versions.get(step.account());
    demand(
        held == null || held == outcome.version(),
        "isolated: %s found version %s, where its transaction had left %s",
        step.id(),
        outcome.version(),
        held);
    if (step.kind() == Kind.PEEK && !callers.isEmpty()) {
      noteLooseRead(step, outcome, transaction, held != null);
    } else {
      reads.add(new Read(transaction.id, step.account(), outcome.version()));
      transaction.versions.put(step.account(), outcome.version() + (step.writes() ? 2 : 0));
    }
    if (step.writes()) {
      count(step.extra() + " in a callee", callers.isEmpty() ? 0 : 1);
      claimEntries(step, transaction.id);
      Entry last = byLabel.get("out " + step.id());
      boolean agrees = last == null || last.outcome().equals(List.of(outcome));
      demand(agrees, "atomic: %s reported %s, but saved %s", step.id(), outcome, last);
    }
    List<Step> chain = with(callers, step);
    for (int i = 0; i < step.calls().size(); i++) {
      Step call = step.calls().get(i);
      Outcome result = outcome.calls().get(i);
      if (!result.hasReturned()) {
        checkFailure(call, result.failure(), chain);
      } else if (call.kind() == Kind.INDEPENDENT) {
        commit(call.id(), call, result, transaction.sentAt, transaction.doneAt, chain);
      } else {
        follow(call, result, transaction, chain);
      }
    }
  }

  /** A read that keeps no lock was true at some moment of its turn, and so has its own place. */
  private void noteLooseRead(Step step, Outcome outcome, Transaction transaction, boolean isHeld) {
    if (isHeld) {
      count("read of an own step");
    } else {
      String read = step.id() + " of " + transaction.id;
      order.happened(read, transaction.sentAt, transaction.doneAt);
      reads.add(new Read(read, step.account(), outcome.version()));
    }
  }

  private void checkFailure(Step call, String code, List<Step> callers) {
    boolean isSlow =
        code.equals("timeout")
            && with(callers, call).stream()
                .skip(1)
                .allMatch(step -> step.timeoutMillis() == Transfers.USUAL_TIMEOUT_MILLIS);
    count(isSlow ? "caught long timeout" : "caught " + code);
    if (isSlow) {
      slowSteps.add(call.id());
    }
    boolean isExplained =
        switch (code) {
          case "timeout" -> true;
          case "rejected", "object_failed", "cycle" -> mayFail(call, callers);
          case "key_expired" -> call.kind() == Kind.INDEPENDENT;
          default -> false;
        };
    demand(isExplained, "failure: %s failed with %s", call.id(), code);
  }

  private void claimEntries(Step step, String transaction) {
    claim("in " + step.id(), transaction);
    claim("out " + step.id(), transaction);
    if (step.extra() != Extra.NONE && step.extra() != Extra.DELETION) {
      String later = "extra " + step.id();
      claim(later, later);
      order.add(transaction, later);
    }
  }

  private void claim(String label, String transaction) {
    writers.put(label, transaction);
    demand(byLabel.containsKey(label), "atomic: no book has '%s', which has committed", label);
  }

  private void checkOrder() {
    for (List<Entry> book : books.values()) {
      for (int i = 0; i < book.size(); i++) {
        Entry entry = book.get(i);
        demand(writers.containsKey(entry.label()), "atomic: %s never committed", entry);
        order.add(writerOf(book.get(Math.max(0, i - 1))), writerOf(entry));
      }
    }
    for (Read read : reads) {
      Entry seen = entry(read.account, read.version);
      Entry next = entry(read.account, read.version + 1);
      order.add(seen == null ? read.transaction : writerOf(seen), read.transaction);
      order.add(read.transaction, next == null ? read.transaction : writerOf(next));
    }
    List<String> cycle = order.cycle();
    demand(cycle.isEmpty(), "serializable: each of %s comes before the next, in a ring", cycle);
  }

  /**
   * Whether the plan gives a reason for this step to fail. Within an independent call, any step may
   * meet a lock of the turn that waits for it, which is a cycle too.
   */
  private static boolean mayFail(Step step, List<Step> callers) {
    List<Step> chain = with(callers, step);
    return step.ending() != Ending.RETURN
        || callers.stream().anyMatch(caller -> caller.account().equals(step.account()))
        || (chain.stream().anyMatch(it -> it.kind() == Kind.INDEPENDENT)
            && chain.getFirst().tree().filter(it -> it.account().equals(step.account())).count()
                > 1)
        || step.calls().stream()
            .anyMatch(call -> call.caught() == Caught.NONE && mayFail(call, chain));
  }

  private static List<Step> chainTo(Step step, Step root) {
    return root.tree().filter(caller -> step.id().startsWith(caller.id() + ".")).toList();
  }

  private static List<Step> with(List<Step> callers, Step step) {
    return Stream.concat(callers.stream(), Stream.of(step)).toList();
  }

  private static Outcome outcomeIn(Answer answer) {
    return JsonMapper.shared().readValue(answer.json(), Outcome.class);
  }

  private String writerOf(Entry entry) {
    return writers.getOrDefault(entry.label(), entry.label());
  }

  /** Null if the book has no such version. */
  private Entry entry(String account, long version) {
    List<Entry> book = books.getOrDefault(account, List.of());
    return version < 1 || version > book.size() ? null : book.get((int) version - 1);
  }

  private void demandState(String account, long version, int digest, String witness) {
    Entry entry = entry(account, version);
    boolean isThere = entry == null ? version == 0 && digest == 0 : entry.digest() == digest;
    demand(isThere, "isolated: %s saw a version %s that %s lacks", witness, version, account);
  }

  private void count(String what) {
    count(what, 1);
  }

  private void count(String what, int times) {
    counts.merge(what, times, Integer::sum);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void demand(boolean holds, String complaint, Object... details) {
    if (!holds) {
      complaints.add(complaint.formatted(details));
    }
  }
}
