package io.tenure.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import io.tenure.legacy.EarlierFormats;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.Restore;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The list of a backup's files, with their checksums. It is written last, so a backup without one
 * is incomplete. Its first line names the format and holds the checksum of the JSON that follows.
 *
 * @param format the one of the {@link Formats} that the cluster had. It is in the first line
 * @param id the folder that holds the files, so that those of two attempts never mix
 * @param takenAt every write that was acknowledged before this time is in the backup
 * @param idSecret the secret behind {@code randomId()}, in hex. Empty if the backup lacks it
 * @param inheritsLostIds the cluster stems from a backup that lacked its secret, however many
 *     restores ago
 * @param ancestors the clusters from which this one was restored, or none if it did not know them
 *     all
 * @param retiredTerms the last rounded term of each shard that had retired, by its id
 */
public record Manifest(
    int format,
    String id,
    String takenAt,
    String cluster,
    long generation,
    String idSecret,
    boolean inheritsLostIds,
    List<String> ancestors,
    Map<Integer, Long> retiredTerms,
    List<Source> sources) {
  static final String FILE = "MANIFEST";

  private static final Pattern FIRST_LINE =
      Pattern.compile("tenure-backup ([0-9]{1,4}) sha256:([0-9a-f]{64})\n");
  private static final int LONGEST_FIRST_LINE_BYTES = 100;
  private static final Pattern MOMENT = Pattern.compile("at-([0-9]{1,19})-(.+)");

  public Manifest {
    if (!id.matches("[0-9A-Za-z-]{1,64}")
        || sources.stream().map(Source::group).distinct().count() != sources.size()) {
      throw new IllegalArgumentException("its id or its groups make no sense");
    }
    millisOf(takenAt);
    var _ = HexFormat.of().parseHex(idSecret);
    Objects.requireNonNull(cluster);
    ancestors = List.copyOf(ancestors);
    retiredTerms = Collections.unmodifiableMap(new TreeMap<>(retiredTerms));
    sources = List.copyOf(sources);
  }

  /**
   * A shard or a directory partition, as it was at one index of its log.
   *
   * @param roundedTerm the group's in the map, which a {@code vouch} changes. 0 if the backup does
   *     not name it
   * @param objects how many objects a shard has, deleted ones included, or a partition names
   * @param jurisdiction that of a shard whose files lie in a place of their own, or empty
   * @param prefix that jurisdiction's
   */
  public record Source(
      int group,
      boolean isShard,
      String region,
      long logIndex,
      long roundedTerm,
      long objects,
      List<Chunk> chunks,
      String jurisdiction,
      String prefix) {
    public Source(
        int group,
        boolean isShard,
        String region,
        long logIndex,
        long roundedTerm,
        long objects,
        List<Chunk> chunks) {
      this(group, isShard, region, logIndex, roundedTerm, objects, chunks, "", "");
    }

    /** A group of that map, without its files. */
    public static Source of(Group group, ClusterMap map, long logIndex, long roundedTerm) {
      String prefix =
          Jurisdictions.in(map)
              .named(group.getJurisdiction())
              .map(Jurisdiction::getPrefix)
              .orElse("");
      return new Source(
          group.getId(),
          group.getKind() == Group.Kind.SHARD,
          group.getHome(),
          logIndex,
          roundedTerm,
          0,
          List.of(),
          group.getJurisdiction(),
          prefix);
    }

    public Source with(long otherObjects, List<Chunk> otherChunks) {
      return new Source(
          group,
          isShard,
          region,
          logIndex,
          roundedTerm,
          otherObjects,
          otherChunks,
          jurisdiction,
          prefix);
    }

    public Source {
      Objects.requireNonNull(jurisdiction);
      Objects.requireNonNull(prefix);
      Objects.requireNonNull(region);
      chunks = List.copyOf(chunks);
    }
  }

  /** One file: an {@code ExportPage}, compressed with gzip. */
  public record Chunk(int number, int bytes, String sha256) {
    public Chunk {
      Objects.requireNonNull(sha256);
    }
  }

  public static Manifest of(
      ClusterMap map, ByteString idSecret, String id, Instant takenAt, List<Source> sources) {
    return new Manifest(
        Formats.of(map.getFormat()),
        id,
        takenAt.toString(),
        map.getCluster(),
        map.getGeneration(),
        HexFormat.of().formatHex(idSecret.toByteArray()),
        map.getRestore().getHasLostIdSecret(),
        map.getRestore().getAncestorsList(),
        retiredTermsIn(map),
        sources);
  }

  /** For the backup that an archive gives of one moment. The time is in nanoseconds since 1970. */
  public static String idOfMoment(String cluster, long time) {
    return "at-%d-%s".formatted(time, cluster);
  }

  /** The time in such an id, if it is one of that cluster's. */
  static OptionalLong momentIn(String id, String cluster) {
    Matcher moment = MOMENT.matcher(id);
    return moment.matches() && moment.group(2).equals(cluster)
        ? OptionalLong.of(Long.parseUnsignedLong(moment.group(1)))
        : OptionalLong.empty();
  }

  /** The same cluster at a later moment. Its sources' places in their logs are lower bounds. */
  public Manifest asOfMoment(long time, List<Source> later) {
    return withFiles(idOfMoment(cluster, time), Instant.EPOCH.plusNanos(time).toString(), later);
  }

  public Manifest withFiles(String otherId, String otherTime, List<Source> others) {
    return new Manifest(
        format,
        otherId,
        otherTime,
        cluster,
        generation,
        idSecret,
        inheritsLostIds,
        ancestors,
        retiredTerms,
        others);
  }

  static Map<Integer, Long> retiredTermsIn(ClusterMap map) {
    return map.getRetiredShardsList().stream()
        .collect(Collectors.toMap(Group::getId, Group::getRoundedTerm));
  }

  long takenAtMillis() {
    return millisOf(takenAt);
  }

  private static long millisOf(String time) {
    return Instant.parse(time).toEpochMilli();
  }

  public static String fileOf(String id, int group, int chunk) {
    return "%s/group-%d-%05d.gz".formatted(id, group, chunk);
  }

  List<Source> shards() {
    return sources.stream().filter(Source::isShard).toList();
  }

  List<Source> partitions() {
    return sources.stream().filter(source -> !source.isShard()).toList();
  }

  /** Whether its cluster had a secret behind {@code randomId()} that it has not saved. */
  boolean hasLostIdSecret() {
    return idSecret.isEmpty() && EarlierFormats.hadIdSecret(format);
  }

  /** Whether a client's half-done call in it may have drawn ids that cannot be drawn again. */
  boolean mayHaveLostIds() {
    return hasLostIdSecret() || inheritsLostIds;
  }

  List<String> ancestorsOfItsRestore() {
    boolean areKnown = generation == 0 || !ancestors.isEmpty();
    return areKnown ? Stream.concat(ancestors.stream(), Stream.of(cluster)).toList() : List.of();
  }

  /** The whole log of a retired shard has been reached. */
  List<Restore.Position> positions() {
    Map<Integer, Long> indexes = shards().stream().collect(toMap(Source::group, Source::logIndex));
    return roundedTerms().entrySet().stream()
        .map(
            it ->
                Restore.Position.newBuilder()
                    .setShard(it.getKey())
                    .setLogIndex(indexes.getOrDefault(it.getKey(), Long.MAX_VALUE))
                    .setRoundedTerm(it.getValue())
                    .build())
        .toList();
  }

  /** By shard, for all that there had been. */
  private Map<Integer, Long> roundedTerms() {
    Map<Integer, Long> terms = new TreeMap<>(retiredTerms);
    shards().forEach(it -> terms.put(it.group(), it.roundedTerm()));
    return terms;
  }

  /** Nodes of an older release would misread what the backup holds. */
  void requireFormatIn(ClusterMap map) throws BackupException {
    if (Formats.of(map.getFormat()) < format) {
      throw new BackupException(
          "the backup has format %d, which this cluster has not reached. Upgrade all its nodes"
              .formatted(format));
    }
  }

  /**
   * Whether this cluster is known to have been through all that the backup holds. It then knows
   * every idempotency key and message that has gone into the backup's states. A {@code vouch} may
   * have given some of them up.
   *
   * @param map as an object's host reports it, with all the shards that there have been as its
   *     groups
   */
  boolean isInThePastOf(ClusterMap map) {
    boolean isOwn = cluster.equals(map.getCluster());
    Map<Integer, Long> termsThen = isOwn ? roundedTerms() : Map.of();
    // Every shard counts, since an object takes its keys along when it moves.
    return (isOwn || isInThePastOf(map.getRestore()))
        && map.getGroupsList().stream()
            .allMatch(it -> it.getRoundedTerm() == termsThen.getOrDefault(it.getId(), 0L));
  }

  private boolean isInThePastOf(Restore origin) {
    OptionalLong moment = momentIn(id, cluster);
    Map<Integer, Long> termsThen = roundedTerms();
    if (id.equals(origin.getBackup())) {
      return true;
    } else if (origin.getSourcePositionsList().stream()
        .anyMatch(it -> it.getRoundedTerm() != termsThen.getOrDefault(it.getShard(), 0L))) {
      return false;
    } else if (moment.isPresent()) {
      return moment.getAsLong() <= momentIn(origin.getBackup(), cluster).orElse(0);
    }
    Predicate<Source> wasReached =
        shard ->
            origin.getSourcePositionsList().stream()
                .anyMatch(
                    it -> it.getShard() == shard.group() && it.getLogIndex() >= shard.logIndex());
    return cluster.equals(origin.getSourceCluster()) && shards().stream().allMatch(wasReached);
  }

  /** Whether an object with as many commits in both has the same ones. A vouch gives some up. */
  boolean isContinuedBy(Manifest later) {
    Map<Integer, Long> terms = shards().stream().collect(toMap(Source::group, Source::roundedTerm));
    return cluster.equals(later.cluster)
        && later.shards().stream()
            .allMatch(it -> it.roundedTerm() == terms.getOrDefault(it.group(), 0L));
  }

  String summary() {
    List<Chunk> chunks = sources.stream().flatMap(source -> source.chunks().stream()).toList();
    return "%d objects from %d shards, as of %s, in %d files of %.1f MiB"
        .formatted(
            shards().stream().mapToLong(Source::objects).sum(),
            shards().size(),
            takenAt,
            chunks.size(),
            chunks.stream().mapToLong(Chunk::bytes).sum() / (double) (1 << 20));
  }

  public byte[] encode() {
    ObjectNode members = JsonMapper.shared().valueToTree(this);
    members.remove("format");
    String json = members.toPrettyString();
    return seal(format, (json + "\n").getBytes(UTF_8));
  }

  /** Puts the first line in front of the JSON. */
  public static byte[] seal(int format, byte[] json) {
    byte[] line =
        "tenure-backup %d sha256:%s\n".formatted(format, Chunks.sha256(json)).getBytes(UTF_8);
    byte[] file = Arrays.copyOf(line, line.length + json.length);
    System.arraycopy(json, 0, file, line.length, json.length);
    return file;
  }

  public static Manifest decode(byte[] file) throws BackupException {
    Matcher line =
        FIRST_LINE.matcher(
            new String(file, 0, Math.min(file.length, LONGEST_FIRST_LINE_BYTES), UTF_8));
    if (!line.lookingAt()) {
      throw BackupException.damaged(FILE, "does not begin as a manifest does");
    }
    int format = Integer.parseInt(line.group(1));
    if (format > Formats.NEWEST) {
      throw new BackupException(Formats.tooNew("the backup", format));
    }
    byte[] json = Arrays.copyOfRange(file, line.end(), file.length);
    if (!Chunks.sha256(json).equals(line.group(2))) {
      throw BackupException.damaged(FILE, "does not match its checksum");
    }
    try {
      if (JsonMapper.shared().readTree(json) instanceof ObjectNode members) {
        members.putIfAbsent("idSecret", members.stringNode(""));
        members.putIfAbsent("inheritsLostIds", members.booleanNode(false));
        members.putIfAbsent("ancestors", members.arrayNode());
        members.putIfAbsent("retiredTerms", members.objectNode());
        for (JsonNode source : members.path("sources")) {
          if (source instanceof ObjectNode its) {
            its.putIfAbsent("roundedTerm", its.numberNode(0));
            its.putIfAbsent("jurisdiction", its.stringNode(""));
            its.putIfAbsent("prefix", its.stringNode(""));
          }
        }
        return JsonMapper.shared()
            .readerFor(Manifest.class)
            .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .readValue(members.put("format", format));
      }
    } catch (JacksonException e) {
      // It is reported below.
    }
    throw BackupException.damaged(FILE, "is unreadable");
  }
}
