package io.tenure.backup.archive;

import io.tenure.backup.BackupException;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.wire.KnownShards;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The shards that an archive should have, as empty files. Every leader notes all that it knows of,
 * before it writes anything later. So a shard whose own files never arrive is missed.
 *
 * <pre>
 * shards/ID
 * shards/ID-born-TIME      it had nothing before then
 * shards/ID-made-TIME      the same by the map, for a shard that may not have written yet
 * shards/ID-retired-TIME   it has had nothing since
 * shards/elsewhere-NAME    the shards of this jurisdiction, or of none, have another place
 * shards/declared-TIME-NAME  that jurisdiction had nothing before then
 * shards/mark-NUMBER       drawn at random, to show whether the stores see the same files
 * </pre>
 */
record Roster(
    NavigableSet<Integer> shards,
    Map<Integer, Long> born,
    Map<Integer, Long> made,
    Map<Integer, Long> retired,
    Set<String> elsewhere,
    Map<String, Long> declared,
    Set<Long> marks) {
  static final String FOLDER = "shards/";

  private static final String ELSEWHERE = FOLDER + "elsewhere-";

  private static final Pattern NAME =
      Pattern.compile(FOLDER + "([0-9]{1,9})(?:-(born|made|retired)-" + Times.IN_NAME + ")?");

  private static final Pattern DECLARED =
      Pattern.compile(FOLDER + "declared-" + Times.IN_NAME + "-(.+)");

  private static final Pattern MARK = Pattern.compile(FOLDER + "mark-([0-9]{1,18})");

  static Roster in(BackupStorage archive) throws IOException {
    var roster =
        new Roster(
            new TreeSet<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            new TreeSet<>(),
            new HashMap<>(),
            new TreeSet<>());
    for (BackupStorage.Listed file : archive.listAll(FOLDER)) {
      Matcher name = NAME.matcher(file.name());
      Matcher declared = DECLARED.matcher(file.name());
      Matcher mark = MARK.matcher(file.name());
      if (mark.matches()) {
        roster.marks.add(Long.parseLong(mark.group(1)));
      } else if (declared.matches()) {
        roster.declared.merge(declared.group(2), Times.fromName(declared.group(1)), Math::min);
      } else if (file.name().startsWith(ELSEWHERE)) {
        roster.elsewhere.add(file.name().substring(ELSEWHERE.length()));
      } else if (name.matches()) {
        int shard = Integer.parseInt(name.group(1));
        roster.shards.add(shard);
        if (name.group(2) != null) {
          Map<Integer, Long> times =
              switch (name.group(2)) {
                case "born" -> roster.born;
                case "made" -> roster.made;
                default -> roster.retired;
              };
          times.merge(shard, Times.fromName(name.group(3)), Math::min);
        }
      }
    }
    return roster;
  }

  /** It lists again after a mark of its own, so of two writers at least one sees the other's. */
  static Roster markedIn(BackupStorage archive) throws IOException {
    Roster roster = in(archive);
    if (!roster.marks.isEmpty()) {
      return roster;
    }
    archive.write(FOLDER + "mark-" + ThreadLocalRandom.current().nextLong(1L << 59), new byte[0]);
    return in(archive);
  }

  KnownShards known() {
    return KnownShards.newBuilder().addAllShards(shards).addAllElsewhere(elsewhere).build();
  }

  void requireAllOf(KnownShards known) throws BackupException {
    for (int shard : known.getShardsList()) {
      if (!shards.contains(shard)) {
        throw ShardFiles.damaged(
            FOLDER + shard, "is missing, although other files say that there was such a shard");
      }
    }
    for (String jurisdiction : known.getElsewhereList()) {
      if (!elsewhere.contains(jurisdiction)) {
        throw ShardFiles.damaged(ELSEWHERE + jurisdiction, "is missing");
      }
    }
  }

  void addAll(Roster other) {
    shards.addAll(other.shards);
    born.putAll(other.born);
    made.putAll(other.made);
    retired.putAll(other.retired);
  }

  void noteElsewhere(BackupStorage archive, String jurisdiction) throws IOException {
    if (!elsewhere.contains(jurisdiction)) {
      archive.write(ELSEWHERE + jurisdiction, new byte[0]);
      elsewhere.add(jurisdiction);
    }
  }

  /** It comes before the note of the place, so that no reader finds that without it. */
  void noteDeclaration(BackupStorage archive, String jurisdiction, long time) throws IOException {
    if (!declared.containsKey(jurisdiction)) {
      archive.write(FOLDER + "declared-" + Times.inName(time) + "-" + jurisdiction, new byte[0]);
      declared.put(jurisdiction, time);
    }
  }

  /** Before this time, a jurisdiction that has another place had no objects. */
  long declarationOf(String jurisdiction) {
    return declared.getOrDefault(jurisdiction, 0L);
  }

  /** From when on some objects' history lies in another place, if ever. */
  long firstTimeElsewhere() {
    return elsewhere.stream().mapToLong(this::declarationOf).min().orElse(Long.MAX_VALUE);
  }

  /** The shard had nothing before this time. Its own word is exact, and the map's is earlier. */
  OptionalLong birthOf(int shard) {
    Long time = born.getOrDefault(shard, made.get(shard));
    return time == null ? OptionalLong.empty() : OptionalLong.of(time);
  }

  boolean isUnbornAt(int shard, long time) {
    return time < birthOf(shard).orElse(Long.MIN_VALUE);
  }

  boolean isRetiredAt(int shard, long time) {
    return retired.containsKey(shard) && time >= retired.get(shard);
  }

  void noteShard(BackupStorage archive, int shard) throws IOException {
    if (!shards.contains(shard)) {
      archive.write(FOLDER + shard, new byte[0]);
      shards.add(shard);
    }
  }

  void noteBirth(BackupStorage archive, int shard, long time) throws IOException {
    note(archive, born, shard, "born", time);
  }

  void noteMaking(BackupStorage archive, int shard, long time) throws IOException {
    note(archive, made, shard, "made", time);
  }

  /** A shard that retired before the archive began is none of its concern. */
  void noteRetirement(BackupStorage archive, int shard, long time) throws IOException {
    if (shards.contains(shard)) {
      note(archive, retired, shard, "retired", time);
    }
  }

  private static void note(
      BackupStorage archive, Map<Integer, Long> times, int shard, String what, long time)
      throws IOException {
    if (!times.containsKey(shard)) {
      archive.write(FOLDER + shard + "-" + what + "-" + Times.inName(time), new byte[0]);
      times.put(shard, time);
    }
  }
}
