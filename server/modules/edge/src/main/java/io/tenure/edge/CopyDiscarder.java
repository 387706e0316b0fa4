package io.tenure.edge;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.function.Consumer;

/** An operator's request that a shard erase its second copy of an object. */
final class CopyDiscarder {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Result NO_COPY =
      Result.refusal(Code.NOT_FOUND, "that shard keeps no second copy of this object");

  private final Context context;
  private final GroupClient groupClient;
  private final String object;
  private final int shard;
  private final Consumer<Result> then;
  private boolean isAnswered;

  CopyDiscarder(
      Context context, GroupClient groupClient, String object, int shard, Consumer<Result> then) {
    this.context = context;
    this.groupClient = groupClient;
    this.object = object;
    this.shard = shard;
    this.then = then;
  }

  void start() {
    if (!context.layout().isOrWasShard(shard)) {
      answer(NO_COPY);
      return;
    }
    ByteString late = ByteString.copyFromUtf8("the copy has not been discarded yet; ask again");
    var timeout = new Result(Code.TIMEOUT, late, "", 0, /* mayHaveApplied= */ true);
    context.loop().after(PATIENCE.toNanos(), () -> answer(timeout));
    ask(/* discards= */ false);
  }

  /** The first question only looks. A shard ignores the later ones while the share is leaving. */
  private void ask(boolean discards) {
    MoveRequest.Builder request = MoveRequest.newBuilder().setDiscardsSecondCopy(discards);
    groupClient.askWhereItIs(
        shard,
        Question.newBuilder().setObject(object).setMove(request),
        () -> !isAnswered,
        (answer, _) -> {
          if (answer.getMoveStatus().getIsSecondCopy()) {
            context.loop().after(POLL_INTERVAL.toNanos(), () -> ask(/* discards= */ true));
          } else if (answer.getMoveStatus().getIncomingPieces() > 0) {
            context.loop().after(POLL_INTERVAL.toNanos(), () -> ask(discards));
          } else if (discards) {
            answer(new Result(Code.OK, ByteString.copyFromUtf8("{}"), "", 0, true));
          } else {
            answer(NO_COPY);
          }
        });
  }

  private void answer(Result result) {
    if (!isAnswered) {
      isAnswered = true;
      then.accept(result);
    }
  }
}
