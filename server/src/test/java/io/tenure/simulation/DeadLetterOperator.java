package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.group.Records;
import io.tenure.host.turn.OutboxRows;
import io.tenure.legacy.EarlierFormats;
import io.tenure.legacy.ParkedLetters;
import io.tenure.runtime.TurnState;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.DeadLetterPage;
import io.tenure.wire.DeadLetterRequest;
import io.tenure.wire.DeadLetterRequest.Action;
import io.tenure.wire.Methods;
import io.tenure.wire.OutboxItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Deals with the dead letters of {@link Mailer}s, through a simulated cluster's edges. */
record DeadLetterOperator(Workbench bench) {
  static final long ALL = Long.MAX_VALUE - 1;

  /** Leaves failed messages in the outbox, as hosts did at the first format, and then upgrades. */
  void parkAndUpgrade(Map<String, List<String>> tokensBySender, String receiver) {
    tokensBySender.forEach(
        (sender, tokens) -> {
          Consumer<TurnState> parking =
              state ->
                  tokens.forEach(it -> new OutboxRows(state).append(parked(it, receiver), 1, 1));
          bench.cluster.otherTypes = _ -> Optional.of(new RowWriter(parking));
          bench.call("mailer/" + sender, "store", Map.of());
        });
    bench.cluster.otherTypes = bench.types::type;
    bench.upgradeFrom(EarlierFormats.FIRST);
  }

  private static OutboxItem.Builder parked(String token, String receiver) {
    DeadLetter.Builder letter = DeadLetter.newBuilder();
    letter.getFailureBuilder().getFailureBuilder().setDetail("a bug");
    letter
        .getItemBuilder()
        .setReceiver("mailer/" + receiver)
        .setMethod("take")
        .setJson(ByteString.copyFromUtf8("{\"token\":\"%s\"}".formatted(token)));
    return OutboxItem.newBuilder()
        .setEffectClass(ParkedLetters.EFFECT_CLASS)
        .setJson(letter.build().toByteString());
  }

  /** The request is for the letters in (after, through]. With no edge, there is never a result. */
  void send(String name, Action action, long after, long through, Consumer<Result> then) {
    List<SimNode> edges = bench.cluster.edges.stream().filter(SimNode::isRunning).toList();
    DeadLetterRequest request =
        DeadLetterRequest.newBuilder()
            .setAction(action)
            .setAfterNumber(after)
            .setThroughNumber(through)
            .setLimit(1000)
            .build();
    var invocation =
        new Invocation(
            "mailer/" + name,
            Methods.DEAD_LETTERS,
            request.toByteString(),
            action == Action.LIST,
            "",
            "",
            false);
    if (!edges.isEmpty()) {
      bench.cluster.laneOf(bench.world.pick(edges)).call(new Client(), invocation, then);
    }
  }

  Result await(String name, Action action, long after, long through) {
    List<Result> results = new ArrayList<>();
    send(name, action, after, through, results::add);
    while (results.isEmpty()) {
      bench.world.runFor(10);
    }
    return results.getFirst();
  }

  /** Goes through every page of the range, and returns the letters if it is a listing. */
  List<DeadLetter> complete(String name, Action action, long after, long through) {
    List<DeadLetter> letters = new ArrayList<>();
    long next = after;
    do {
      DeadLetterPage page = pageIn(await(name, action, next, through));
      letters.addAll(page.getLettersList());
      next = page.getNextAfterNumber();
    } while (next != 0);
    return letters;
  }

  List<DeadLetter> lettersOf(String name) {
    return complete(name, Action.LIST, 0, ALL);
  }

  List<String> tokensOf(String name) {
    return lettersOf(name).stream().map(DeadLetterOperator::tokenOf).toList();
  }

  /** The objects that have dead letters, as the shards list them. */
  List<String> senders() {
    var listing =
        Listings.at(bench.cluster, bench.cluster.edges.getFirst()).listWithDeadLetters("", 100);
    bench.world.runFor(5000);
    return listing.resultNow().names();
  }

  List<String> receivedBy(String name) {
    JsonNode tokens = bench.call("mailer/" + name, "received", Map.of());
    return tokens.valueStream().map(JsonNode::asString).toList();
  }

  static DeadLetterPage pageIn(Result result) {
    assertThat(result.code()).as("%s", result.value().toStringUtf8()).isEqualTo(Code.OK);
    return Records.parse(DeadLetterPage.parser(), result.value());
  }

  static String tokenOf(DeadLetter letter) {
    byte[] json = letter.getItem().getJson().toByteArray();
    return JsonMapping.VALUES.readTree(json).get("token").asString();
  }
}
