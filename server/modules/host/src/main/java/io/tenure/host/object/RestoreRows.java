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
import java.util.function.BooleanSupplier;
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
      ByteString arguments,
      Tenancy tenancy,
      long nowMillis,
      BooleanSupplier objectExists,
      ObjectType type) {
    Layout layout = tenancy.shared.context().layout();
    RestoreRequest request = parse(RestoreRequest.parser(), arguments).orElse(null);
    if (request == null
        || ((request.getNumber() != 0 || request.getOnlyCreates())
            && !RestorePieces.isSound(request))) {
      return Replies.error(Status.BAD_REQUEST, "this is not a request of ./tenure restore");
    } else if (request.getNumber() != 0 && request.getFormat() < layout.map().getFormat()) {
      return Replies.error(
          Status.BAD_REQUEST, "this command is older than the cluster. Use the nodes' release");
    } else if ((request.getNumber() != 0 || request.getOnlyCreates())
        && request.getErasures() < head().getErasures()) {
      return Replies.error(
          Status.BAD_REQUEST,
          "the object has been erased since then, so that state cannot come back");
    } else if (request.getOnlyCreates() && type instanceof UnknownType) {
      return Replies.error(Status.UNKNOWN_TYPE, "there is no such type. Deploy its code first");
    }
    if (request.getOnlyCreates() && request.getNumber() == 0) {
      return replyWith(create(request, objectExists.getAsBoolean(), type));
    }
    boolean isOwn = head().getNumber() == request.getNumber() && head().getId() == request.getId();
    if (request.getOnlyCreates()
        && (!isOwn || head().getStage() == Stage.UPLOADING)
        && objectExists.getAsBoolean()) {
      if (isOwn) {
        discardUpload();
      }
      return replyWith(head().toBuilder().setMetState(true));
    }
    if (request.getNumber() == head().getNumber() + 1) {
      discardUpload();
      put(
          RestoreHead.newBuilder()
              .setNumber(request.getNumber())
              .setId(request.getId())
              .setErasures(Math.max(head().getErasures(), request.getErasures()))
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
    return request.getNumber() == 0 ? reportOf(head(), tenancy) : replyWith(head().toBuilder());
  }

  /** It leaves no record, since a repeat is known by the rows themselves. */
  private RestoreHead.Builder create(RestoreRequest request, boolean exists, ObjectType type) {
    Map<ByteString, ByteString> rows = new HashMap<>();
    request.getPiece().getRowsList().forEach(row -> rows.put(row.getKey(), row.getValue()));
    if (exists) {
      var stored =
          turn.range(ByteString.EMPTY, StateKeys.LASTING, rows.size() + 1, /* downwards= */ false);
      boolean isSame =
          stored.size() == rows.size()
              && stored.stream().allMatch(it -> it.getValue().equals(rows.get(it.getKey())));
      return RestoreHead.newBuilder().setMetState(true).setIsSameState(isSame);
    }
    // The deletion drops an instance that has seen the empty state, and has sockets reload.
    deleteState(type, Math.max(turn.lastEvent(), request.getLastEvent()) + 1);
    request.getPiece().getRowsList().forEach(row -> turn.put(row.getKey(), row.getValue()));
    return RestoreHead.newBuilder();
  }

  private void deleteState(ObjectType type, long skippedEvent) {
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
  void copyOn(ObjectType type) {
    RestoreHead.Builder head = head().toBuilder().setStage(Stage.COPYING);
    int index = head.getCopied();
    RestorePiece piece =
        parse(RestorePiece.parser(), turn.get(RestorePieces.keyOf(index)))
            .orElseThrow(Damaged::new);
    if (index == 0) {
      // Every socket lacks the skipped number, however late it comes back, and is told to reload.
      // The backup is ahead of this cluster if that has been restored from an older one.
      head.setReplacedAtEvent(Math.max(turn.lastEvent(), head.getLastEvent()) + 1);
      deleteState(type, head.getReplacedAtEvent());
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
