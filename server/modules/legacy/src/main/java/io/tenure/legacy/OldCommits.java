package io.tenure.legacy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.wire.Batch;
import io.tenure.wire.Commit;
import io.tenure.wire.MovePiece;
import io.tenure.wire.Operation;
import io.tenure.wire.Operations;
import io.tenure.wire.PreparedCommit;
import io.tenure.wire.UnreadableRecordException;
import java.util.ArrayList;
import java.util.List;

/**
 * Up to format 4 a commit was a protobuf message. Such commits are still in logs, in the pieces of
 * moves there, and in the rows of prepared objects. They get today's form as they are read.
 */
public final class OldCommits {
  private OldCommits() {}

  /** For a batch from a log. */
  public static Batch upgraded(Batch batch) {
    if (batch.getOldOperationsCount() == 0) {
      return batch;
    }
    var operations = new Operations.Builder(batch.getSerializedSize());
    try {
      for (ByteString encoded : batch.getOldOperationsList()) {
        ProtoOperation old = ProtoOperation.parseFrom(encoded);
        if (old.hasCommit()) {
          operations.endCommit(write(old.getCommit(), operations.beginCommit(old.getObject())));
        } else {
          operations.add(Operation.parseFrom(encoded));
        }
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a log entry is unreadable", e);
    }
    return batch.toBuilder().clearOldOperations().setOperations(operations.build()).build();
  }

  public static List<Commit> commitsOf(MovePiece piece) throws InvalidProtocolBufferException {
    List<Commit> commits = new ArrayList<>();
    for (ByteString old : piece.getOldCommitsList()) {
      commits.add(upgraded(ProtoCommit.parseFrom(old)));
    }
    for (ByteString encoded : piece.getCommitsList()) {
      commits.add(parse(encoded));
    }
    return commits;
  }

  public static Commit commitOf(PreparedCommit prepared) throws InvalidProtocolBufferException {
    return prepared.getCommit().isEmpty()
        ? upgraded(ProtoCommit.parseFrom(prepared.getOldCommit()))
        : parse(prepared.getCommit());
  }

  public static Commit upgraded(ProtoCommitOrBuilder old) {
    return write(old, Commit.newBuilder()).build();
  }

  private static Commit parse(ByteString encoded) throws InvalidProtocolBufferException {
    try {
      return Commit.parse(encoded);
    } catch (UnreadableRecordException e) {
      throw new InvalidProtocolBufferException(e);
    }
  }

  private static Commit.Builder write(ProtoCommitOrBuilder old, Commit.Builder commit) {
    commit.setEpoch(old.getEpoch()).setSequence(old.getSequence()).writeAll(old.getWritesList());
    old.getEventsList().forEach(commit::emit);
    if (old.hasKey()) {
      commit.setKey(old.getKey());
    }
    if (old.hasStrikes()) {
      commit.rare().setStrikes(old.getStrikes());
    }
    commit
        .rare()
        .addAllClears(old.getClearsList())
        .setDeletesObject(old.getDeletesObject())
        .setSkipsEventsThrough(old.getSkipsEventsThrough())
        .setEmitsAfterDeletion(old.getEmitsAfterDeletion())
        .setHasNoOldKeys(old.getHasNoOldKeys());
    return commit;
  }
}
