package io.tenure.simulation;

import static io.tenure.simulation.ReplacedOwner.step;

import com.google.protobuf.Message;
import io.tenure.edge.Code;
import io.tenure.mill.Bank;
import io.tenure.testkit.bank.BankAudit;
import io.tenure.testkit.bank.Step;
import io.tenure.testkit.bank.Step.Kind;
import io.tenure.testkit.bank.Transfer;
import io.tenure.testkit.bank.Transfers;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import java.util.List;
import java.util.Map;

/**
 * A root commits, and one of its two callees confirms that. The verdict to the other is lost, so it
 * asks the root, which must still know its decision.
 */
public final class LostVerdict {
  private static final String ROOT = "bank.root";
  private static final String TOLD = "bank.told";
  private static final String UNTOLD = "bank.untold";

  private final Workbench bench;
  private final World world;
  private final Transfers transfers;
  private int lostVerdicts;
  private int lateQuestions;

  private LostVerdict(long seed) {
    bench = new Workbench(seed, Bank.class);
    world = bench.world;
    transfers = new Transfers("bank", 0, world.random);
    bench.home = "a";
    for (String account : List.of(ROOT, TOLD, UNTOLD)) {
      send(step("first at " + account, account, Kind.PAY, 0));
      world.runFor(2000);
    }
  }

  /** A failure's message starts with the rule that was broken. */
  public static void run(long seed) {
    var scene = new LostVerdict(seed);
    scene.play();
    scene.judge();
  }

  private void play() {
    SimNetwork network = bench.cluster.network;
    // No question arrives until the other callee has had time to confirm.
    network.loses = message -> losesVerdict(message) || isQuestion(message);
    send(
        step(
            "t",
            ROOT,
            Kind.PAY,
            0,
            step("t.0", TOLD, Kind.PAY, 5),
            step("t.1", UNTOLD, Kind.PAY, 5)));
    for (int waits = 0; waits < 100 && lostVerdicts == 0; waits++) {
      world.runFor(100);
    }
    world.runFor(1000);
    network.loses =
        message -> {
          if (isQuestion(message)) {
            lateQuestions++;
          }
          return losesVerdict(message);
        };
    world.runFor(10_000);
    network.loses = _ -> false;
    world.runFor(30_000);
  }

  private boolean losesVerdict(Message message) {
    if (message instanceof Call call
        && call.getMethod().equals(Methods.VERDICT)
        && call.getObject().endsWith(UNTOLD)) {
      lostVerdicts++;
      return true;
    }
    return false;
  }

  private static boolean isQuestion(Message message) {
    return message instanceof Call call && call.getMethod().equals(Methods.INQUIRE);
  }

  private void judge() {
    if (lostVerdicts == 0 || lateQuestions == 0) {
      throw new AssertionError(
          "not played: %d lost verdicts, %d late questions".formatted(lostVerdicts, lateQuestions));
    }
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
}
