package io.tenure.raft.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Checkpoint;
import io.tenure.raft.core.Position;
import io.tenure.raft.core.Voters;
import io.tenure.wire.StoredCheckpoint;
import io.tenure.wire.StoredCheckpoint.Seal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * The file in a checkpoint that lists the others, and says what they stand for. It has a fixed
 * label and a {@link StoredCheckpoint}, each after its length. Every release has used this form.
 */
record CheckpointList(Checkpoint checkpoint, List<String> files) {
  static final String NAME = "__raft_snapshot_meta";
  private static final byte[] LABEL = "jraft.LocalSnapshotPbMeta".getBytes(UTF_8);
  private static final int HEAD_BYTES = 2 * Integer.BYTES + LABEL.length;

  /** Lists all that the folder has, and syncs the list. */
  static void write(Path folder, Checkpoint checkpoint) throws IOException {
    var stored = StoredCheckpoint.newBuilder().setSeal(sealOf(checkpoint));
    namesIn(folder).forEach(name -> stored.addFilesBuilder().setName(name));
    byte[] body = stored.build().toByteArray();
    byte[] bytes = headed(body.length, HEAD_BYTES + body.length).put(body).array();
    Folders.sync(Files.write(folder.resolve(NAME), bytes));
  }

  static CheckpointList in(Path folder) throws IOException {
    Path file = folder.resolve(NAME);
    return parse(Files.notExists(file) ? new byte[0] : Files.readAllBytes(file), file);
  }

  static CheckpointList parse(byte[] bytes, Path file) {
    int bodyBytes = bytes.length - HEAD_BYTES;
    if (bodyBytes < 0
        || !Arrays.equals(
            headed(bodyBytes, HEAD_BYTES).array(), Arrays.copyOf(bytes, HEAD_BYTES))) {
      throw DiskException.damaged(file + " is malformed");
    }
    try {
      var stored = StoredCheckpoint.parser().parseFrom(bytes, HEAD_BYTES, bodyBytes);
      return new CheckpointList(
          checkpointOf(stored.getSeal()),
          stored.getFilesList().stream().map(StoredCheckpoint.File::getName).toList());
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      throw DiskException.damaged(file + " is malformed");
    }
  }

  private static ByteBuffer headed(int bodyBytes, int capacity) {
    return ByteBuffer.allocate(capacity).putInt(LABEL.length).put(LABEL).putInt(bodyBytes);
  }

  /** Those of all its files but the list. */
  static List<String> namesIn(Path folder) throws IOException {
    return Folders.list(folder).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> !name.equals(NAME))
        .toList();
  }

  static Seal sealOf(Checkpoint checkpoint) {
    var seal = Seal.newBuilder().setIndex(checkpoint.index()).setTerm(checkpoint.end().term());
    checkpoint.voters().current().forEach(voter -> seal.addVoters(voter.toStored()));
    checkpoint.voters().old().forEach(voter -> seal.addOldVoters(voter.toStored()));
    return seal.build();
  }

  static Checkpoint checkpointOf(Seal seal) {
    return new Checkpoint(
        new Position(seal.getTerm(), seal.getIndex()),
        new Voters(
            seal.getVotersList().stream().map(ReplicaId::parseStored).toList(),
            seal.getOldVotersList().stream().map(ReplicaId::parseStored).toList()));
  }
}
