package io.tenure.simulation;

import com.google.protobuf.Message;
import io.tenure.edge.Code;
import io.tenure.mill.Bank;
import io.tenure.testkit.bank.BankAudit;
import io.tenure.testkit.bank.Step;
import io.tenure.testkit.bank.Step.Kind;
import io.tenure.testkit.bank.Transfer;
import io.tenure.testkit.bank.Transfers;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Plays three counterexamples of the models of calls, which random faults do not reach. In each, an
 * account's owner has been replaced without knowing it, since its clocks stand still. A message of
 * a transaction then reaches that owner instead of its successor.
 */
public final class ReplacedOwner {
  /** This account lives in region c, whose only host is the one that gets replaced. */
  private static final String FAR = "bank.far";

  private static final String NEAR = "bank.near";
  private static final String OTHER = "bank.other";

  private final Workbench bench;
  private final World world;
  private final SimNetwork network;
  private final SimNode oldOwner;
  private final Transfers transfers;
  private final List<Runnable> delayed = new ArrayList<>();
  private final Map<Long, Address> meantFor = new HashMap<>();

  /** The far account's new owner, or null while calls are routed as usual. */
  private String successor;

  private ReplacedOwner() {
    // With this seed, hosts keep an idle object for a minute.
    bench = new Workbench(1, Bank.class);
    world = bench.world;
    network = bench.cluster.network;
    oldOwner = network.nodes.get("c-host");
    transfers = new Transfers("bank", 0, world.random);
    bench.cluster.checksLeases = false;
    for (String account : List.of(FAR, NEAR, OTHER)) {
      bench.home = account.equals(FAR) ? "c" : "a";
      send(step("first at " + account, account, Kind.PAY, 0));
      world.runFor(2000);
    }
  }

  /** The number chooses the scenario. A failure's message starts with the rule that was broken. */
  public static void run(long number) {
    var scene = new ReplacedOwner();
    switch ((int) (number % 3)) {
      case 0 -> scene.verdictReachesTheCalleesOldOwner();
      case 1 -> scene.questionReachesTheRootsOldOwner();
      default -> scene.oldOwnerIsAskedToVoteForAnEmptyStep();
    }
    scene.judge();
  }

  /** It has no prepared row, and must not take that for a sign that the commit was applied. */
  private void verdictReachesTheCalleesOldOwner() {
    replaceOwner();
    misdirect(Methods.VERDICT, call -> call.getMethod().equals(Methods.INQUIRE));
    send(step("t", NEAR, Kind.PAY, 0, step("t.0", FAR, Kind.PAY, 5)));
  }

  /** It has no decision row, and must not take that for an abort. */
  private void questionReachesTheRootsOldOwner() {
    replaceOwner();
    misdirect(Methods.INQUIRE, call -> call.getMethod().equals(Methods.VERDICT));
    send(step("t", FAR, Kind.PAY, 0, step("t.0", NEAR, Kind.PAY, 5)));
  }

  /** Each of two transfers reads what the other writes, so the old owner's lock must not count. */
  private void oldOwnerIsAskedToVoteForAnEmptyStep() {
    misdirect("", call -> call.getArguments().toStringUtf8().contains("t.1") && call.hasOrigin());
    send(
        step(
            "t",
            NEAR,
            Kind.PAY,
            0,
            step("t.0", FAR, Kind.LOCK, 0),
            step("t.1", OTHER, Kind.PAY, 5)));
    // The second call is sent only once the old owner has granted the lock.
    for (int millis = 0; delayed.isEmpty(); millis += 10) {
      if (millis >= 2000) {
        throw new AssertionError("progress: the old owner has not granted the lock");
      }
      world.runFor(10);
    }
    replaceOwner();
    send(step("u", FAR, Kind.PAY, 0, step("u.0", OTHER, Kind.LOCK, 0)));
    world.runFor(1000);
    misdirect(Methods.PREPARE, _ -> false);
  }

  private void replaceOwner() {
    oldOwner.stopClocks();
    List<SimNode> others =
        network.nodes.values().stream().filter(it -> !it.equals(oldOwner)).toList();
    others.forEach(other -> network.cut(other, oldOwner));
    bench.cluster.stores.forEach(store -> network.cut(oldOwner, store));
    // There are several, so that both edges learn of the successor.
    for (int i = 0; i < 8; i++) {
      send(step("at the successor " + i, FAR, Kind.PAY, 0));
    }
    world.runFor(4000);
    successor = bench.await("bank/" + FAR, "page", Map.of("from", 0), "").owner();
    bench.cluster.hosts.stream().filter(others::contains).forEach(it -> network.mend(it, oldOwner));
  }

  /**
   * From now on, calls of this method to the far account go to its old owner, and the slow calls
   * are kept back. Those that were kept back so far are delivered.
   */
  private void misdirect(String method, Predicate<Call> isSlow) {
    delayed.forEach(Runnable::run);
    delayed.clear();
    Message nothing = Call.getDefaultInstance();
    network.loses = nothing::equals;
    network.forger =
        (from, to, message) -> {
          switch (message) {
            case Call call when isSlow.test(call) -> delayed.add(() -> deliver(from, to, call));
            case Call call
                when successor != null && call.hasOrigin() && call.getObject().endsWith(FAR) -> {
              meantFor.put(call.getId(), to);
              String owner = call.getMethod().equals(method) ? oldOwner.id() : successor;
              deliver(from, Address.host(owner), call);
            }
            // A router takes a reply only from the host that it thinks it has asked.
            case Reply reply when meantFor.containsKey(reply.getId()) ->
                deliver(meantFor.get(reply.getId()), to, reply);
            default -> {
              return message;
            }
          }
          return nothing;
        };
  }

  private void deliver(Address from, Address to, Message message) {
    SimNetwork.Forger forger = network.forger;
    network.forger = (_, _, meant) -> meant;
    network.outbox(from).send(to, message);
    network.forger = forger;
  }

  private void judge() {
    world.runFor(4000);
    successor = null;
    misdirect("", _ -> false);
    oldOwner.kill();
    world.runFor(30_000);
    BankAudit audit =
        BankAudit.of(
            transfers,
            (account, from) -> bench.call("bank/" + account, "page", Map.of("from", from)));
    if (!audit.complaints().isEmpty()) {
      throw new AssertionError(String.join("\n", audit.complaints()));
    }
  }

  private void send(Step root) {
    Transfer transfer = transfers.add(root, world.step());
    transfer.attempted();
    bench.send(
        "bank/" + root.account(),
        transfer.method(),
        transfer.arguments(),
        root.id(),
        result -> {
          if (result.code() == Code.OK) {
            String json = result.value().toStringUtf8();
            transfer.answered(new Transfer.Answer(world.step(), "ok", true, true, json));
          }
        });
  }

  static Step step(String id, String account, Kind kind, long amount, Step... calls) {
    return new Step(
        id,
        account,
        kind,
        amount,
        Step.Extra.NONE,
        Step.Ending.RETURN,
        Step.Caught.NONE,
        9000,
        List.of(calls));
  }
}
