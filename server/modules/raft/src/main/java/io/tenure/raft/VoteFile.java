package io.tenure.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.core.Checksums;
import io.tenure.raft.core.Vote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A replica's term and vote, as one line: checksum, format, term, candidate. Without the checksum,
 * a damaged term would spread to the whole group.
 */
record VoteFile(Path folder) {
  private static final int FORMAT = 2;
  private static final String NOBODY = "0.0.0.0:0";

  /** The replica is then like one with an old disk, whose gate keeps it from voting twice. */
  static void deleteIfDamaged(Path folder) throws IOException {
    try {
      new VoteFile(folder).load();
    } catch (DiskException e) {
      if (!e.isDamage()) {
        throw e;
      }
      Files.delete(folder.resolve("vote"));
    }
  }

  /** Makes the folder if need be. */
  Vote load() throws IOException {
    Folders.create(folder);
    if (!Folders.exists(file())) {
      return Vote.NONE;
    }
    String[] line = new String(Files.readAllBytes(file()), UTF_8).split(" ", 2);
    if (line.length < 2 || !line[0].equals(checksum(line[1]))) {
      throw DiskException.damaged(file() + " does not match its checksum");
    }
    String[] fields = line[1].strip().split(" ", 3);
    long format = Long.parseLong(fields[0]);
    if (format != FORMAT) {
      throw DiskException.unknownFormat(file().toString(), format, FORMAT);
    }
    return new Vote(
        Long.parseLong(fields[1]),
        Optional.of(fields[2]).filter(it -> !it.equals(NOBODY)).map(ReplicaId::parseStored));
  }

  void save(Vote vote) {
    String candidate = vote.candidate().map(ReplicaId::toStored).orElse(NOBODY);
    String content = FORMAT + " " + vote.term() + " " + candidate + "\n";
    Path next = folder.resolve("vote.next");
    try {
      Files.writeString(next, checksum(content) + " " + content);
      Folders.sync(next);
      Folders.rename(next, file());
    } catch (IOException e) {
      throw DiskException.of(e);
    }
  }

  private Path file() {
    return folder.resolve("vote");
  }

  private static String checksum(String content) {
    return Integer.toHexString(Checksums.of(ByteString.copyFromUtf8(content)));
  }
}
