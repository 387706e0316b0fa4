package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.host.Messaging;
import io.tenure.host.Request;
import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.idempotency.Fingerprints;
import io.tenure.host.object.Activation;
import io.tenure.host.outbox.IncomingMessage;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.TurnState;
import io.tenure.wire.Call;
import io.tenure.wire.Lengths;
import io.tenure.wire.StateKeys;
import io.tenure.wire.UnfinishedTurn;

/**
 * The row that saved work writes before it calls a method that writes. It holds all that is needed
 * to run the turn again, on any host and without its sender. {@link WriteBarrier} says why. An
 * object has at most one such row. This is a stored format:
 *
 * <pre>
 * f5  UnfinishedTurn
 * </pre>
 */
public final class UnfinishedTurns {
  private static final ByteString KEY = ByteString.copyFrom(new byte[] {StateKeys.UNFINISHED_TURN});

  private UnfinishedTurns() {}

  /**
   * Returns null if there is no row, or none that can be read.
   *
   * @throws TurnState.NotLoaded if it has to be fetched first
   */
  public static UnfinishedTurn read(TurnState state) {
    ByteString row = state.get(KEY);
    try {
      return row == null ? null : UnfinishedTurn.parseFrom(row);
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  static boolean isOf(String callKey, TurnState state) {
    UnfinishedTurn row = read(state);
    return row != null && row.getCallKey().equals(callKey);
  }

  static void write(TurnState state, UnfinishedTurn row) {
    state.put(KEY, row.toByteString());
  }

  public static void remove(TurnState state) {
    state.delete(KEY);
  }

  /** The row for a turn that is about to call another object. */
  static UnfinishedTurn of(Request request) {
    UnfinishedTurn.Builder row = UnfinishedTurn.newBuilder().setCallKey(request.savedWorkKey());
    if (request.unfinished != null) {
      row.setObstacleMillis(request.unfinished.getObstacleMillis());
      row.putAllReads(request.unfinished.getReadsMap());
    }
    if (request.call.hasOrigin()) {
      row.setCall(essenceOf(request.call, request.call.getObject()));
    } else if (request.plan != null) {
      row.setHook(request.plan.hookInput());
    }
    return row.build();
  }

  /** Whether the request is a further attempt at the row's turn. */
  static boolean isAttemptAt(UnfinishedTurn row, Request request) {
    return request.isSavedWork()
        && row.getCallKey().equals(request.savedWorkKey())
        && (!row.hasCall() || haveSameArguments(row.getCall(), request.call));
  }

  private static boolean haveSameArguments(Call first, Call later) {
    return first.getArguments().equals(later.getArguments())
        || Fingerprints.isUnorderedOf(later, first.getOrigin().getUnorderedFingerprint());
  }

  /** An attempt that the host makes of its own accord. Null if this host cannot run the turn. */
  static Request attemptAt(
      UnfinishedTurn row, Activation activation, TurnState state, Request.Replier replier) {
    Messaging messaging = activation.tenancy.shared.messaging();
    String typeName = activation.object.substring(0, activation.object.indexOf('/'));
    ObjectType type = messaging.typeNamed(typeName);
    if (row.hasHook()) {
      return activation.outbox().attemptAtHook(row.getHook(), state, replier);
    } else if (!row.hasCall()) {
      Call ring =
          Call.newBuilder().setObject(activation.object).setMethod(ObjectType.ALARM_HOOK).build();
      var request = new Request(null, ring, typeName, type, replier);
      request.alarm = AlarmAttempt.aheadOfItsRetry(row.getCallKey());
      return request;
    }
    Call call = essenceOf(row.getCall(), activation.object);
    // Whoever has a host's key can store anything.
    if (!type.methods().contains(call.getMethod())
        || !Lengths.fits(call.getKey())
        || !Lengths.fits(call.getOrigin().getObject())) {
      return null;
    }
    var request = new Request(null, call, typeName, type, replier);
    if (call.getOrigin().hasEnvelope()) {
      request.plan = new IncomingMessage(messaging, call, null);
    }
    return request;
  }

  /** Leaves out what belongs to one attempt, such as its route and its deadline. */
  private static Call essenceOf(Call call, String object) {
    return Call.newBuilder()
        .setObject(object)
        .setMethod(call.getMethod())
        .setArguments(call.getArguments())
        .setKey(call.getKey())
        .setOrigin(call.getOrigin())
        .build();
  }
}
