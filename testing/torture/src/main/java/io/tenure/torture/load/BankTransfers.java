package io.tenure.torture.load;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Reply;
import io.tenure.testkit.bank.BankAudit;
import io.tenure.testkit.bank.Transfer;
import io.tenure.testkit.bank.Transfers;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Request;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/**
 * Moves money between accounts in all regions by calls, while one of the accounts moves itself. At
 * the end {@link BankAudit} judges whether the transfers were atomic and strictly serializable.
 */
final class BankTransfers implements SelfChecking {
  private static final int ACCOUNTS = 9;
  private static final int CLIENTS = 4;
  private static final int LONGEST_REST_MILLIS = 1000;

  /** So few that all fall within torture's key window. */
  private static final int ATTEMPTS = 3;

  private final Caller caller;
  private final Transfers transfers;
  private Map<String, Integer> counts = Map.of();

  BankTransfers(Caller caller, String prefix, SplittableRandom random) {
    this.caller = caller;
    this.transfers = new Transfers(prefix, ACCOUNTS, random);
  }

  @Override
  public void start(Crew crew, List<Edge> edges, SplittableRandom random) {
    for (int i = 0; i < CLIENTS; i++) {
      SplittableRandom dice = random.split();
      crew.start(
          () -> {
            while (crew.rest(dice.nextInt(LONGEST_REST_MILLIS))) {
              send(transfers.draw(System.nanoTime()), edges, dice);
            }
          });
    }
    var mover =
        new Mover(caller, nameOf(transfers.busyAccounts().getLast()), edges, random.split());
    crew.start(() -> mover.run(crew));
  }

  /** Now and then it repeats a transfer that already has its answer. */
  private void send(Transfer transfer, List<Edge> edges, SplittableRandom dice) {
    String path = Caller.pathOf(nameOf(transfer.account())) + "/" + transfer.method();
    Call call = Call.of("POST", path).withBody(transfer.body().toString()).withKey(Keys.timed());
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      transfer.attempted();
      try {
        var edge = new Client(edges.get(dice.nextInt(edges.size())).url());
        Transfer.Answer answer = answerTo(transfer, edge.send(call, CALL_TIMEOUT));
        transfer.answered(answer);
        if (answer.isFinal() && dice.nextInt(10) > 0) {
          return;
        }
      } catch (UncheckedIOException _) {
        // The edge is down or slow, and the attempt stays without an answer.
      }
    }
  }

  private static Transfer.Answer answerTo(Transfer transfer, Reply reply) {
    long now = System.nanoTime();
    if (reply.isOk()) {
      return new Transfer.Answer(now, "ok", true, true, reply.body());
    }
    JsonNode problem = reply.json();
    String code = problem.path("code").asString("");
    boolean isOwnRejection = problem.at("/rejection/code").asString("").equals(transfer.id());
    // A key expires early when clocks jump, and that answer says nothing of the outcome.
    return new Transfer.Answer(
        now,
        code,
        !reply.isRetryable() && !code.equals("key_expired"),
        !problem.path("applied").asString("").equals("no"),
        isOwnRejection ? problem.at("/rejection/data").toString() : "");
  }

  @Override
  public void audit(List<Edge> edges) {
    List<String> complaints = SelfChecking.awaitNone(() -> complaints(edges));
    int committed = counts.getOrDefault("committed by CLIENT", 0);
    String claim =
        "%d transfers by calls were atomic and strictly serializable %s"
            .formatted(committed, complaints.stream().limit(10).toList());
    caller.recorder().observe(Promise.CALLS, committed > 0 && complaints.isEmpty(), claim);
  }

  private List<String> complaints(List<Edge> edges) {
    try {
      BankAudit audit = BankAudit.of(transfers, (account, from) -> page(edges, account, from));
      counts = audit.counts();
      return audit.complaints();
    } catch (UnreadableAccount unreadable) {
      return List.of(unreadable.getMessage());
    }
  }

  private JsonNode page(List<Edge> edges, String account, int from) {
    Request request = Request.of(nameOf(account), "page", Json.object().put("from", from));
    JsonNode page = caller.peekThroughAny(edges, request.byQuorum(), CALL_TIMEOUT);
    if (page == null) {
      throw new UnreadableAccount(account);
    }
    return page;
  }

  private static Name nameOf(String account) {
    return new Name("bank", account);
  }

  private static final class UnreadableAccount extends RuntimeException {
    UnreadableAccount(String account) {
      super(account + " cannot be read");
    }
  }
}
