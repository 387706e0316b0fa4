package io.tenure.wire;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.group.Records;
import io.tenure.legacy.OldCommits;
import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoCommit;
import io.tenure.legacy.ProtoOperation;
import java.util.List;

/** Batches as trees of protobuf messages, which are easier for a test to search and to forge. */
public final class Batches {
  private Batches() {}

  public static Batch flat(ProtoBatch tree) {
    return OldCommits.upgraded(asOldReleasesLogged(tree));
  }

  public static Batch asOldReleasesLogged(ProtoBatch tree) {
    try {
      return Batch.parseFrom(tree.toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  public static ProtoBatch.Builder open(Batch batch) {
    Batch envelope = batch.toBuilder().clearOperations().build();
    return Records.parse(ProtoBatch.parser(), envelope.toByteString()).toBuilder()
        .addAllOperations(operationsOf(batch));
  }

  public static List<ProtoOperation> operationsOf(Batch batch) {
    return Operations.of(batch).stream().map(Batches::open).toList();
  }

  private static ProtoOperation open(Operations.Step step) {
    return step.isCommit()
        ? ProtoOperation.newBuilder()
            .setObject(step.object())
            .setCommit(open(step.commit()))
            .build()
        : Records.parse(ProtoOperation.parser(), step.other().toByteString());
  }

  public static ProtoCommit open(Commit commit) {
    RareParts rare = commit.rare().toBuilder().clearRestOfKey().build();
    ProtoCommit.Builder tree =
        Records.parse(ProtoCommit.parser(), rare.toByteString()).toBuilder()
            .setEpoch(commit.epoch())
            .setSequence(commit.sequence())
            .addAllWrites(commit.copyOfWrites())
            .addAllEvents(commit.copyOfEvents());
    return (commit.hasKey() ? tree.setKey(commit.key().toRecord()) : tree).build();
  }
}
