package io.tenure.edge;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Homes;
import io.tenure.cluster.Layout;
import io.tenure.cluster.Pool;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.MoveStatus;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * An operator's request that an object live in some region. The shards do the moving, and finish or
 * undo it by themselves. This follows the object from shard to shard, and asks again after a move
 * that was undone, until the object is in that region by a request that is no older than this.
 *
 * <p>It gives way to a later request for another region. Two that both insisted would pass the
 * object to and fro, and keep its callers waiting.
 */
final class ObjectMover {
  /** Enough to copy some hundred MiB between distant regions. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(40);

  private final Context context;
  private final GroupClient groupClient;
  private final String object;
  private final String home;
  private final Consumer<Result> then;
  private int shard;
  private boolean hasHeard;
  private boolean isAnswered;

  /** The object's count of moves when it was first found. */
  private long firstMoves = Long.MAX_VALUE;

  ObjectMover(
      Context context, GroupClient groupClient, String object, String home, Consumer<Result> then) {
    this.context = context;
    this.groupClient = groupClient;
    this.object = object;
    this.home = home;
    this.then = then;
  }

  void start(Homes homes) {
    Layout layout = context.layout();
    String jurisdiction = layout.jurisdictions().of(object);
    if (!layout.canServe()) {
      answer(Result.refusal(Code.UNAVAILABLE, "the cluster has no shards or no hosts yet"));
    } else if (!layout.jurisdictions().allows(jurisdiction, home)) {
      String why =
          "'home' must be a region of jurisdiction %s, to which the object belongs"
              .formatted(jurisdiction);
      answer(Result.refusal(Code.BAD_REQUEST, why));
    } else if (!layout.hasOpenShardFor(object, home)) {
      answer(Result.refusal(Code.BAD_REQUEST, "'home' must be a region that has a shard"));
    } else {
      ByteString late = ByteString.copyFromUtf8("the object has not arrived yet; ask again");
      var timeout = new Result(Code.TIMEOUT, late, "", 0, /* mayHaveApplied= */ true);
      context.loop().after(PATIENCE.toNanos(), () -> answer(timeout));
      // For a name that has a home, this only finds it.
      homes.create(
          object,
          layout.homeForNew(object, home),
          /* wasAskedFor= */ true,
          () -> !isAnswered,
          this::lookAt);
      if (layout.generatedHome(object) != 0) {
        homes.watchForMove(object, () -> !isAnswered && !hasHeard, this::lookElsewhere);
      }
    }
  }

  /** A generated name's first shard is silent, and the directory knows a later home. */
  private void lookElsewhere(int laterHome) {
    if (!hasHeard && laterHome != shard) {
      lookAt(laterHome);
    }
  }

  private void lookAt(int newShard) {
    shard = newShard;
    ask(MoveRequest.getDefaultInstance());
  }

  private void ask(MoveRequest request) {
    int asked = shard;
    groupClient.askWhereItIs(
        asked,
        Question.newBuilder().setObject(object).setMove(request),
        () -> !isAnswered && shard == asked,
        (answer, answeredBy) -> {
          if (shard == asked) {
            shard = answeredBy;
            hasHeard = true;
            heard(request, answer.getMoveStatus());
          }
        });
  }

  private void heard(MoveRequest request, MoveStatus status) {
    if (status.getIncomingPieces() > 0) {
      // A copy that is arriving may yet be aborted, and its object be wherever the record points.
      pauseAndLookAt(status.getMovedTo() != 0 ? status.getMovedTo() : shard);
    } else if (status.getMovedTo() != 0) {
      lookAt(status.getMovedTo());
    } else {
      found(request, status);
    }
  }

  private void found(MoveRequest request, MoveStatus status) {
    firstMoves = Math.min(firstMoves, status.getMoves());
    // A request by which the home follows its callers neither pins it nor outranks an operator's.
    boolean hasNewRequest = status.getMoves() > firstMoves && !status.hasFollowing();
    boolean isWantedThere = isThere(status.getRequestedShard());
    if (hasNewRequest && !isWantedThere) {
      ByteString why = ByteString.copyFromUtf8("another request wants the object elsewhere");
      answer(new Result(Code.UNAVAILABLE, why, "", 0, /* mayHaveApplied= */ true));
    } else if (hasNewRequest && isThere(shard) && !status.getIsLeaving()) {
      String json = "{\"home\":\"%s\",\"shard\":%d}".formatted(home, shard);
      answer(new Result(Code.OK, ByteString.copyFromUtf8(json), "", 0, true));
    } else if (status.getWasTooBusy() && !status.getIsLeaving() && hasNewRequest) {
      String why = "the object writes faster than it can be copied; move it when it is quieter";
      answer(new Result(Code.OVERLOADED, ByteString.copyFromUtf8(why), "", 0, true));
    } else if (status.getMetSecondCopy() && !status.getIsLeaving() && hasNewRequest) {
      String why =
          "shard %d has another copy of this object; see ./tenure status, and discard the second"
              .formatted(status.getRequestedShard());
      answer(Result.refusal(Code.BAD_REQUEST, why));
    } else if (request.hasMoves() || (status.getIsLeaving() && isWantedThere)) {
      pauseAndLookAt(shard);
    } else {
      Layout layout = context.layout();
      int target =
          isThere(shard) ? shard : layout.shardOf(layout.shardForNew(object, home), object);
      MoveRequest.Builder next = MoveRequest.newBuilder().setToShard(target);
      ask(next.setStays(target == shard).setMoves(status.getMoves()).build());
    }
  }

  private boolean isThere(int anyShard) {
    Layout layout = context.layout();
    return layout.poolOf(anyShard).equals(new Pool(layout.jurisdictions().of(object), home));
  }

  private void pauseAndLookAt(int next) {
    context.loop().after(POLL_INTERVAL.toNanos(), () -> lookAt(next));
  }

  private void answer(Result result) {
    if (!isAnswered) {
      isAnswered = true;
      then.accept(result);
    }
  }
}
