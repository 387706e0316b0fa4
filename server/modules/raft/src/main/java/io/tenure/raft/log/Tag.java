package io.tenure.raft.log;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A number that marks a replica's records in the {@link NodeLog}. It is the name of an empty file
 * in the replica's folder, and those records count only while that file is there.
 *
 * <p><b>Under one tag, no place in the replica's files is ever given two different records.</b> The
 * tag is replaced before the log loses any entry, and at every opening. So any sound record with a
 * replica's tag is true, however old it is and wherever it lies.
 *
 * <p>It is random, so that another disk's folder has another, and no user's data can pass for a
 * record.
 */
record Tag(Path file, long number) {
  private static final String PREFIX = "node-log-tag-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9a-f]{16}");
  private static final SecureRandom RANDOM = new SecureRandom();

  static Tag issueIn(Path replicaFolder) throws IOException {
    Tag tag = drawFor(replicaFolder);
    Files.createFile(tag.file);
    try {
      Folders.sync(replicaFolder);
    } catch (IOException e) {
      Files.delete(tag.file);
      throw e;
    }
    return tag;
  }

  private static Tag drawFor(Path replicaFolder) {
    long number = RANDOM.nextLong() | Long.MIN_VALUE;
    return new Tag(replicaFolder.resolve(PREFIX + HexFormat.of().toHexDigits(number)), number);
  }

  /** There is none if the log was closed in order. At most one has records. */
  static List<Tag> allIn(Path replicaFolder) throws IOException {
    List<Path> files = Folders.isFolder(replicaFolder) ? Folders.list(replicaFolder) : List.of();
    return files.stream()
        .filter(file -> NAME.matcher(file.getFileName().toString()).matches())
        .map(file -> new Tag(file, numberOf(file)))
        .toList();
  }

  private static long numberOf(Path file) {
    return HexFormat.fromHexDigitsToLong(file.getFileName().toString().substring(PREFIX.length()));
  }

  /** The replica's own files must have all of its records. */
  void revoke() throws IOException {
    Files.deleteIfExists(file);
    Folders.sync(file.getParent());
  }

  /** Revokes it and issues another, in one step. */
  Tag replace() throws IOException {
    Tag next = drawFor(file.getParent());
    Folders.rename(file, next.file);
    return next;
  }

  boolean isRevoked() {
    return Files.notExists(file);
  }
}
