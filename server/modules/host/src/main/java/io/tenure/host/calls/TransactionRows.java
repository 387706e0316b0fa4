package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.legacy.OldCommits;
import io.tenure.runtime.TurnState;
import io.tenure.wire.CommitDecision;
import io.tenure.wire.MessageId;
import io.tenure.wire.PreparedCommit;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Where transactions lie among an object's keys. This is a stored format:
 *
 * <pre>
 * f7 n             piece n of the object's one PreparedCommit. The number has 4 bytes
 * f8 epoch number  CommitDecision of a transaction whose root this is. Each has 8 bytes
 * f9               empty, and no longer written or read
 * </pre>
 *
 * <p>They outlive the object's deletion, and go with it into a move or a backup.
 */
public final class TransactionRows {
  private static final int PIECE_BYTES = 1 << 20;
  private static final int MOST_ROWS = Integer.MAX_VALUE / 2;

  private TransactionRows() {}

  /**
   * Takes up what the object's last owner has left. No turn may run before this.
   *
   * @throws TurnState.NotLoaded if rows have to be fetched first
   * @throws InvalidProtocolBufferException if a row is damaged. Nothing has been taken up then, and
   *     the object must answer nobody, or a transaction could apply in some objects only
   */
  public static void recover(CallingObject activation, TurnState state)
      throws InvalidProtocolBufferException {
    // The rows of EarlierAttempts lie just below, and come with the same load.
    var rows =
        state.range(
            keyOf(StateKeys.UNFINISHED_TURN),
            keyOf(StateKeys.WAS_PREPARED + 1),
            MOST_ROWS,
            /* downwards= */ false);
    ByteString prepared = ByteString.EMPTY;
    List<CommitDecision> decisions = new ArrayList<>();
    for (Map.Entry<ByteString, ByteString> row : rows) {
      switch (row.getKey().byteAt(0)) {
        case StateKeys.PREPARED -> prepared = prepared.concat(row.getValue());
        case StateKeys.DECISION -> decisions.add(CommitDecision.parseFrom(row.getValue()));
        default -> {}
      }
    }
    if (!prepared.isEmpty()) {
      PreparedCommit promise = PreparedCommit.parseFrom(prepared);
      activation.participant().recover(promise, OldCommits.commitOf(promise));
    }
    decisions.forEach(activation.decisions()::announce);
  }

  static void put(TurnState state, PreparedCommit prepared) {
    ByteString whole = prepared.toByteString();
    for (int piece = 0; piece < piecesOf(prepared); piece++) {
      int from = piece * PIECE_BYTES;
      state.put(
          keyOfPiece(piece), whole.substring(from, Math.min(from + PIECE_BYTES, whole.size())));
    }
  }

  static void put(TurnState state, CommitDecision decision) {
    state.put(StateKeys.ofDecision(decision.getAttempt()), decision.toByteString());
  }

  static void delete(TurnState state, PreparedCommit prepared) {
    for (int piece = 0; piece < piecesOf(prepared); piece++) {
      state.delete(keyOfPiece(piece));
    }
  }

  static void deleteDecision(TurnState state, MessageId attempt) {
    state.delete(StateKeys.ofDecision(attempt));
  }

  private static int piecesOf(PreparedCommit prepared) {
    return Math.ceilDiv(prepared.getSerializedSize(), PIECE_BYTES);
  }

  private static ByteString keyOf(int kind) {
    return ByteString.copyFrom(new byte[] {(byte) kind});
  }

  private static ByteString keyOfPiece(int piece) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(1 + Integer.BYTES).put(StateKeys.PREPARED).putInt(piece).flip());
  }
}
