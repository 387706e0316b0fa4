package io.tenure.edge;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Homes;
import io.tenure.cluster.Layout;
import io.tenure.wire.Following;
import io.tenure.wire.Invitation;
import io.tenure.wire.Lengths;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.MoveStatus;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Moves an object to this edge's region when its host says that most of its calls come from here.
 * For an edge at a site, that is the nearest region.
 *
 * <p>Only a home that nobody chose may follow its callers. Until the first request for a move, the
 * name or its directory row says whether that is so, and from then on the object's lease does. The
 * request counts only if no other has come since the lease was read, so it never undoes an
 * operator's. It is made once: if the move fails, the host will say so again.
 */
public final class HomeFollower {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(100).toNanos();

  /** Each attempt counts until its patience ends, so this also limits the rate of moves. */
  private static final int MOST_ATTEMPTS = 512;

  private static final int FIRST_WAIT_SECONDS = 15;
  private static final int MOST_DOUBLINGS = 6;
  private static final long FORGET_A_MOVE_MILLIS = Duration.ofHours(1).toMillis();

  private final Context context;
  private final GroupClient groupClient;
  private final Homes homes;
  private int attempts;

  HomeFollower(Context context, GroupClient groupClient, Homes homes) {
    this.context = context;
    this.groupClient = groupClient;
    this.homes = homes;
  }

  /**
   * The object's record after a further move, or empty if its callers have not been elsewhere for
   * long enough. Each recent move doubles that time, so callers who take turns soon stop moving it.
   */
  public static Optional<Following> afterMove(Following before, int seconds, long nowMillis) {
    long forgotten = Math.max(0, nowMillis - before.getMovedMillis()) / FORGET_A_MOVE_MILLIS;
    int recent = Math.clamp(before.getRecentMoves() - forgotten, 0, MOST_DOUBLINGS);
    return seconds < FIRST_WAIT_SECONDS << recent
        ? Optional.empty()
        : Optional.of(
            Following.newBuilder().setRecentMoves(recent + 1).setMovedMillis(nowMillis).build());
  }

  void consider(Invitation invitation) {
    Layout layout = context.layout();
    if (attempts < MOST_ATTEMPTS
        && !layout.map().getAreCallersDisplaced()
        && layout.hasOpenShardFor(
            invitation.getObject(), layout.regionServing(context.self().getRegion()))
        && layout.isShard(invitation.getShard())
        && Lengths.fits(invitation.getObject())) {
      attempts++;
      new Attempt(invitation.getObject(), () -> attempts--).accept(invitation);
    }
  }

  /** An operator's word that the object's home, however it was chosen, may follow its callers. */
  void letFollow(String object, Consumer<Result> then) {
    if (!context.layout().canServe()) {
      then.accept(Result.refusal(Code.UNAVAILABLE, "the cluster has no shards or no hosts yet"));
    } else {
      var done = new CompletableFuture<Result>();
      done.thenAccept(then);
      ByteString late =
          ByteString.copyFromUtf8("the object's shard has not confirmed it; ask again");
      var timeout = new Result(Code.TIMEOUT, late, "", 0, /* mayHaveApplied= */ true);
      new Attempt(object, () -> done.complete(timeout)).letFollow(done);
    }
  }

  /** The questions about one object. */
  private final class Attempt {
    private final String object;
    private boolean isWanted = true;

    Attempt(String object, Runnable onTimeout) {
      this.object = object;
      context
          .loop()
          .after(
              PATIENCE_NANOS,
              () -> {
                isWanted = false;
                onTimeout.run();
              });
    }

    void accept(Invitation invitation) {
      ask(
          invitation.getShard(),
          MoveRequest.newBuilder(),
          (status, shard) -> {
            Consumer<Boolean> moveIf =
                mayFollow ->
                    afterMove(
                            status.getFollowing(),
                            invitation.getSeconds(),
                            context.loop().wallMillis())
                        .filter(_ -> mayFollow && !status.getIsLeaving())
                        .ifPresent(following -> moveHere(shard, status, following));
            if (status.getRequestedShard() == 0) {
              homes.findWhetherItMayFollow(object, () -> isWanted, moveIf);
            } else {
              moveIf.accept(status.hasFollowing());
            }
          });
    }

    private void moveHere(int shard, MoveStatus status, Following following) {
      Layout layout = context.layout();
      String here = layout.regionServing(context.self().getRegion());
      if (!layout.homeRegionOf(shard).equals(here)) {
        MoveRequest.Builder request =
            MoveRequest.newBuilder()
                .setToShard(layout.shardOf(layout.shardForNew(object, here), object))
                .setMoves(status.getMoves())
                .setFollowing(following);
        ask(shard, request, (_, _) -> {});
      }
    }

    void letFollow(CompletableFuture<Result> done) {
      homes.confirm(
          object,
          () -> isWanted,
          home -> {
            if (home == 0) {
              done.complete(Result.refusal(Code.NOT_FOUND, "this name has never been used"));
            } else {
              letFollow(home, MoveRequest.newBuilder(), done);
            }
          });
    }

    /** A request to stay would abort a move that is under way, so this waits for that to end. */
    private void letFollow(int home, MoveRequest.Builder request, CompletableFuture<Result> done) {
      ask(
          home,
          request,
          (status, shard) -> {
            if (status.hasFollowing()) {
              done.complete(new Result(Code.OK, ByteString.copyFromUtf8("{}"), "", 0, true));
            } else if (request.hasMoves() || status.getIsLeaving()) {
              context
                  .loop()
                  .after(POLL_NANOS, () -> letFollow(shard, MoveRequest.newBuilder(), done));
            } else {
              MoveRequest.Builder stay = MoveRequest.newBuilder().setToShard(shard).setStays(true);
              stay.setMoves(status.getMoves()).setFollowing(Following.getDefaultInstance());
              letFollow(shard, stay, done);
            }
          });
    }

    /** Gives the status at the shard that has the object, and that shard. */
    private void ask(int start, MoveRequest.Builder request, ObjIntConsumer<MoveStatus> then) {
      groupClient.askWhereItIs(
          start,
          Question.newBuilder().setObject(object).setMove(request),
          () -> isWanted,
          (answer, shard) -> {
            MoveStatus status = answer.getMoveStatus();
            if (status.getMovedTo() == 0 && status.getIncomingPieces() == 0) {
              then.accept(status, shard);
            } else {
              int next = status.getMovedTo() != 0 ? status.getMovedTo() : shard;
              context.loop().after(POLL_NANOS, () -> ask(next, MoveRequest.newBuilder(), then));
            }
          });
    }
  }
}
