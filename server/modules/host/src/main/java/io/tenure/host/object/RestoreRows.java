package io.tenure.host.object;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.cluster.Layout;
import io.tenure.host.code.UnknownType;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.RawSocketRows;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Sweeps;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Entry;
import io.tenure.wire.Group;
import io.tenure.wire.Reply;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestoreHead.Stage;
import io.tenure.wire.RestorePiece;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.RestoreRequest;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Replaces an object's state with one that an operator uploads, however large that is.
 *
 * <p>The pieces are first stored aside, while the object runs. The commit that stores the last one
 * decides the restore. From then on, whichever host has the object copies the pieces into place
 * before it runs any other turn, so no call sees a part of the new state.
 *
 * <p>These are ordinary commits. They leave the lasting keys and the results of idempotency keys
 * alone, so no call or message can apply again. This is a stored format:
 *
 * <pre>
 * fc        RestoreHead
 * fc index  RestorePiece. The index has 4 bytes
 * </pre>
 *
 * <p>Every method may throw {@link TurnState.NotLoaded} or {@link Damaged}.
 */
record RestoreRows(Turn turn) {
  /** It is retryable, so that messages and verdicts wait and are not lost. */
  static final Reply REFUSAL =
      Replies.error(
              Status.OVERLOADED,
              "the object's stored record of a restore is damaged, so it takes no calls")
          .build();

  private static final int ROWS_READ_AT_ONCE = 8;

  /** A stored row is missing or unreadable, so the object's state may be incomplete. */
  static final class Damaged extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  RestoreHead head() {
    ByteString stored = turn.get(StateKeys.RESTORE_HEAD);
    return stored == null
        ? RestoreHead.getDefaultInstance()
        : parse(RestoreHead.parser(), stored).orElseThrow(Damaged::new);
  }

  boolean isDecided() {
    return RestorePieces.isDecided(head());
  }

  /** Answers with the head, from which the command sees whether its piece was taken. */
  Reply.Builder serve(
      ByteString arguments, Tenancy tenancy, long nowMillis, LiveObject live, ObjectType type) {
    Layout layout = tenancy.shared.context().layout();
    RestoreRequest request = parse(RestoreRequest.parser(), arguments).orElse(null);
    boolean bringsState = request != null && (request.getNumber() != 0 || request.getOnlyCreates());
    if (request == null || (bringsState && !RestorePieces.isSound(request))) {
      return Replies.error(Status.BAD_REQUEST, "this is not a request of ./tenure restore");
    } else if (bringsState && request.getFormat() < layout.map().getFormat()) {
      return Replies.error(
          Status.BAD_REQUEST, "this command is older than the cluster. Use the nodes' release");
    } else if (bringsState && wasErasedHere() && request.getErasures() < head().getErasures()) {
      return Replies.error(
          Status.BAD_REQUEST,
          "the object has been erased since then, so that state cannot come back");
    } else if (isForeign(request, layout) && wasErasedHere()) {
      return Replies.error(
          Status.BAD_REQUEST,
          "the object has been erased here, and another cluster's state may be from before that");
    } else if (request.getOnlyCreates() && type instanceof UnknownType) {
      return Replies.error(Status.UNKNOWN_TYPE, "there is no such type. Deploy its code first");
    } else if (!bringsState && request.hasReadsFrom()) {
      return replyWith(rowsFrom(request.getReadsFrom()));
    } else if (!bringsState && request.hasRun() && request.getRun().equals(head().getRun())) {
      put(head().toBuilder().setRun(request.getRun().toBuilder().setHasEnded(true)));
    }
    if (request.getOnlyCreates() && request.getNumber() == 0) {
      return replyWith(create(request, live, type));
    }
    boolean isOwn = head().getNumber() == request.getNumber() && head().getId() == request.getId();
    if (request.getOnlyCreates()
        && (!isOwn || head().getStage() == Stage.UPLOADING)
        && live.exists(turn)) {
      if (isOwn) {
        discardUpload();
      }
      return replyWith(head().toBuilder().setMetState(true));
    }
    if (request.getNumber() == head().getNumber() + 1) {
      discardUpload();
      RestoreHead.Builder next = RestoreHead.newBuilder();
      put(
          withErasuresOf(request, request.hasRun() ? next.setRun(request.getRun()) : next)
              .setNumber(request.getNumber())
              .setId(request.getId())
              .setPieces(request.getPieces())
              .setLastEvent(request.getLastEvent())
              .setReplacedAtEvent(head().getReplacedAtEvent())
              .setStage(Stage.UPLOADING));
    }
    RestoreHead head = head();
    if (head.getStage() == Stage.UPLOADING
        && head.getNumber() == request.getNumber()
        && head.getId() == request.getId()
        && head.getPieces() == request.getPieces()) {
      store(request, head.toBuilder(), nowMillis);
    }
    RestoreHead.Builder answer = head().toBuilder();
    if (!isOnlySwept(head(), live)) {
      answer.clearSwept();
    }
    return request.getNumber() == 0 ? reportOf(answer.build(), tenancy) : replyWith(answer);
  }

  /** Every new state passes here once it is whole. A copy and an import lack the sweep's alarm. */
  private void resumeSweep(RestoreHead.Builder head, long id, LiveObject live) {
    if (Sweeps.resume(turn)) {
      head.getSweptBuilder().setId(id).setSequence(live.sequence() + 1);
    }
  }

  /** For a sweep's turn, so that an import that is run again still knows its own state. */
  void noteSweep(LiveObject live) {
    Optional<RestoreHead> head = parse(RestoreHead.parser(), turn.get(StateKeys.RESTORE_HEAD));
    if (head.isPresent() && isOnlySwept(head.get(), live)) {
      RestoreHead.Builder next = head.get().toBuilder();
      next.getSweptBuilder().setSequence(live.sequence() + 1);
      put(next);
    }
  }

  private static boolean isOnlySwept(RestoreHead head, LiveObject live) {
    return head.hasSwept() && head.getSwept().getSequence() == live.sequence();
  }

  private boolean wasErasedHere() {
    return head().getErasures() > head().getImportedErasures();
  }

  private static boolean isForeign(RestoreRequest request, Layout layout) {
    return !request.getCluster().isEmpty()
        && !request.getCluster().equals(layout.map().getCluster());
  }

  /** The count must not start again, or the next erasure would not outrank this very state. */
  private RestoreHead.Builder withErasuresOf(RestoreRequest request, RestoreHead.Builder next) {
    RestoreHead head = head();
    return next.setErasures(Math.max(head.getErasures(), request.getErasures()))
        .setImportedErasures(
            request.getOnlyCreates() && !wasErasedHere()
                ? Math.max(head.getErasures(), request.getErasures())
                : head.getImportedErasures());
  }

  /** About a piece of them. Any one may be large, so they are read a few at a time. */
  private RestoreHead.Builder rowsFrom(ByteString first) {
    RestoreHead.Builder answer = RestoreHead.newBuilder();
    int bytes = 0;
    for (ByteString from = first; !StateKeys.isLasting(from); ) {
      var rows = turn.range(from, StateKeys.LASTING, ROWS_READ_AT_ONCE, /* downwards= */ false);
      for (var row : rows) {
        bytes += row.getKey().size() + row.getValue().size();
        if (answer.getRowsCount() == RestorePieces.ROWS
            || (bytes > RestorePieces.BYTES && answer.getRowsCount() > 0)) {
          return answer;
        }
        answer.addRowsBuilder().setKey(row.getKey()).setValue(row.getValue());
      }
      from =
          rows.size() < ROWS_READ_AT_ONCE
              ? StateKeys.LASTING
              : RestorePieces.keyAfter(rows.getLast().getKey());
    }
    return answer;
  }

  /** A restore in one commit. It needs no number, since a repeat is known by the rows. */
  private RestoreHead.Builder create(RestoreRequest request, LiveObject live, ObjectType type) {
    Map<ByteString, ByteString> rows = new HashMap<>();
    request.getPiece().getRowsList().forEach(row -> rows.put(row.getKey(), row.getValue()));
    if (live.exists(turn)) {
      var stored =
          turn.range(ByteString.EMPTY, StateKeys.LASTING, rows.size() + 1, /* downwards= */ false);
      boolean isSame =
          stored.size() == rows.size()
              && stored.stream().allMatch(it -> it.getValue().equals(rows.get(it.getKey())));
      return RestoreHead.newBuilder().setMetState(true).setIsSameState(isSame);
    }
    // The deletion drops an instance that has seen the empty state, and has sockets reload.
    RestoreHead.Builder head = withErasuresOf(request, head().toBuilder());
    deleteState(type, request.getLastEvent(), head);
    request.getPiece().getRowsList().forEach(row -> turn.put(row.getKey(), row.getValue()));
    resumeSweep(head, request.getId(), live);
    put(head);
    return RestoreHead.newBuilder();
  }

  /**
   * Every socket lacks the number that this skips, however late it comes back, and is told to
   * reload. The new state's last event is ahead of the object's if it is from another history.
   */
  private void deleteState(ObjectType type, long lastEventOfNewState, RestoreHead.Builder head) {
    long skippedEvent = Math.max(turn.lastEvent(), lastEventOfNewState) + 1;
    head.setReplacedAtEvent(skippedEvent);
    if (turn.get(StateKeys.RAW_STREAMS) != null) {
      // Raw sockets cannot be told to reload, so the next owner closes them.
      RawSocketRows.voidStreams(turn);
    }
    Map<ByteString, ByteString> left = type.rowsLeftByDeletion(turn);
    turn.deleteObjectAndSkipEventsThrough(skippedEvent);
    left.forEach(turn::put);
  }

  /** The answer to a request that only asks. An edge may not show the command the whole map. */
  static Reply.Builder reportOf(RestoreHead head, Tenancy tenancy) {
    ClusterMap map = tenancy.shared.context().layout().map();
    ClusterMap history = historyIn(map, tenancy.shard(), tenancy.roundedTerm);
    return replyWith(head.toBuilder().setHistory(history.toByteString()));
  }

  /** The object's own shard may be in a term that the map does not show yet. */
  static ClusterMap historyIn(ClusterMap map, int ownShard, long ownRoundedTerm) {
    ClusterMap.Builder history =
        ClusterMap.newBuilder()
            .setCluster(map.getCluster())
            .setFormat(map.getFormat())
            .setRestore(map.getRestore())
            .addAllJurisdictions(map.getJurisdictionsList());
    Stream.concat(map.getGroupsList().stream(), map.getRetiredShardsList().stream())
        .filter(group -> group.getKind() == Group.Kind.SHARD)
        .forEach(
            shard ->
                history
                    .addGroupsBuilder()
                    .setId(shard.getId())
                    .setRoundedTerm(
                        Math.max(
                            shard.getRoundedTerm(),
                            shard.getId() == ownShard ? ownRoundedTerm : 0)));
    return history.build();
  }

  private static Reply.Builder replyWith(RestoreHead.Builder head) {
    return Replies.ok().setValue(head.clearArrived().build().toByteString());
  }

  private void store(RestoreRequest request, RestoreHead.Builder head, long nowMillis) {
    if (request.hasGiveUpAtMillis() && request.getGiveUpAtMillis() <= nowMillis) {
      put(head.setMetDueAlarm(true));
      discardUpload();
      return;
    }
    turn.put(RestorePieces.keyOf(request.getIndex()), request.getPiece().toByteString());
    BitSet arrived = BitSet.valueOf(head.getArrived().toByteArray());
    arrived.set(request.getIndex());
    if (arrived.cardinality() < head.getPieces()) {
      put(head.setArrived(ByteString.copyFrom(arrived.toByteArray())));
      return;
    }
    if (request.getDropsDueAlarms()) {
      head.setDropsAlarmsDueAtMillis(nowMillis);
    }
    put(head.clearArrived().setStage(Stage.DECIDED));
  }

  /** Removes what a command has uploaded, if it has not finished. */
  void discardUpload() {
    RestoreHead head = head();
    if (head.getStage() == Stage.UPLOADING) {
      BitSet.valueOf(head.getArrived().toByteArray()).stream()
          .forEach(index -> turn.delete(RestorePieces.keyOf(index)));
      put(head.toBuilder().clearArrived().setStage(Stage.NONE));
    }
  }

  /** Returns how many the object has had now. */
  long noteErasure() {
    long count = head().getErasures() + 1;
    put(head().toBuilder().setErasures(count));
    turn.setErasures(count);
    return count;
  }

  /** Takes the next step of a restore that is decided. */
  void copyOn(ObjectType type, LiveObject live) {
    RestoreHead.Builder head = head().toBuilder().setStage(Stage.COPYING);
    int index = head.getCopied();
    RestorePiece piece =
        parse(RestorePiece.parser(), turn.get(RestorePieces.keyOf(index)))
            .orElseThrow(Damaged::new);
    if (index == 0) {
      deleteState(type, head.getLastEvent(), head);
    }
    for (Entry row : piece.getRowsList()) {
      ByteString begun = piece.getContinuesValue() ? turn.get(row.getKey()) : null;
      turn.put(row.getKey(), begun == null ? row.getValue() : begun.concat(row.getValue()));
    }
    turn.delete(RestorePieces.keyOf(index));
    head.setCopied(index + 1).setEndsWithinValue(piece.getEndsWithinValue());
    boolean isLast = head.getCopied() >= head.getPieces();
    if (isLast && head.hasDropsAlarmsDueAtMillis()) {
      dropAlarmsDueAt(head.getDropsAlarmsDueAtMillis());
    }
    if (isLast) {
      resumeSweep(head, head.getId(), live);
    }
    put(isLast ? head.setStage(Stage.DONE) : head);
  }

  private void dropAlarmsDueAt(long millis) {
    try {
      AlarmTable.readFrom(turn).withoutThoseDueAt(millis).writeTo(turn);
    } catch (AlarmTable.Damaged _) {
      throw new Damaged();
    }
  }

  private void put(RestoreHead.Builder head) {
    turn.put(StateKeys.RESTORE_HEAD, head.build().toByteString());
  }

  private static <T> Optional<T> parse(Parser<T> parser, ByteString bytes) {
    try {
      return bytes == null ? Optional.empty() : Optional.of(parser.parseFrom(bytes));
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }
}
