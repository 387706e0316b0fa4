package io.tenure.admin;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Leader;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Overview;
import io.tenure.wire.Question;
import io.tenure.wire.Receiver;
import io.tenure.wire.Wish;
import io.tenure.wire.WishAnswer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Takes an operator's questions to the coordinator. It costs nothing while there are none. */
public final class Envoy implements ClusterControls, Receiver {
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Context context;
  private final GroupClient groupClient;

  public Envoy(Context context) {
    this.context = context;
    this.groupClient = new GroupClient(context);
  }

  @Override
  public CompletableFuture<Status> status() {
    return ask(Question.newBuilder().setOverview(Question.Plain.getDefaultInstance()))
        .thenApply(answer -> answer.map(Answer::getOverview).orElseGet(this::ownMapAlone))
        .thenApply(overview -> new Survey(overview).status());
  }

  private Overview ownMapAlone() {
    return Overview.newBuilder().setMap(context.layout().map()).build();
  }

  @Override
  public CompletableFuture<Outcome> change(String node, Change change) {
    NodeInfo.State state =
        switch (change) {
          case DRAIN -> NodeInfo.State.DRAINING;
          case CANCEL_DRAIN -> NodeInfo.State.SERVING;
          case REMOVE -> NodeInfo.State.REMOVED;
        };
    return ask(Question.newBuilder().setWish(Wish.newBuilder().setNode(node).setState(state)))
        .thenApply(
            answer ->
                answer.map(Answer::getWish).map(Envoy::outcomeOf).orElse(new Outcome.NoAnswer()));
  }

  private static Outcome outcomeOf(WishAnswer answer) {
    if (answer.getNoSuchNode()) {
      return new Outcome.NoSuchNode();
    }
    return answer.getRefusal().isEmpty()
        ? new Outcome.Done()
        : new Outcome.Refused(answer.getRefusal());
  }

  private CompletableFuture<Optional<Answer>> ask(Question.Builder question) {
    var done = new CompletableFuture<Optional<Answer>>();
    context.loop().after(PATIENCE_NANOS, () -> done.complete(Optional.empty()));
    context
        .loop()
        .execute(
            () -> {
              groupClient.ask(
                  Layout.MAP_GROUP,
                  question,
                  () -> !done.isDone(),
                  answer -> done.complete(Optional.of(answer)));
              tickUntil(done);
            });
    return done;
  }

  private void tickUntil(CompletableFuture<?> done) {
    groupClient.tick();
    if (!done.isDone()) {
      context.loop().after(TICK_NANOS, () -> tickUntil(done));
    }
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Answer answer -> groupClient.answered(answer);
      case Leader leader -> groupClient.heardOf(leader);
      default -> {}
    }
  }

  @Override
  public void linkLost(String node) {
    groupClient.linkLost(node);
  }
}
