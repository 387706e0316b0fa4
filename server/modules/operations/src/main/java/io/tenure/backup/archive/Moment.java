package io.tenure.backup.archive;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import io.tenure.backup.BackupException;
import io.tenure.backup.BackupReader;
import io.tenure.backup.ChunkWriter;
import io.tenure.backup.Manifest;
import io.tenure.backup.Manifest.Source;
import io.tenure.backup.Parallel;
import io.tenure.backup.Pipeline;
import io.tenure.backup.Scratch;
import io.tenure.backup.Selection;
import io.tenure.backup.archive.ShardFiles.OpenBase;
import io.tenure.backup.archive.Timeline.Cause;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.SplitStorage;
import io.tenure.kv.Snapshot;
import io.tenure.store.shard.history.HistoryReplay;
import io.tenure.wire.Change;
import io.tenure.wire.ExportPage;
import io.tenure.wire.KeyRange;
import io.tenure.wire.KnownShards;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.ReadSnapshot;
import io.tenure.wire.ShardState;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cluster as it was at one time. It turns the archive's bases and logs into the backup that
 * would have been taken then, so that all else treats the two alike.
 */
public final class Moment {
  static final int SHARDS_AT_ONCE = 16;

  private static final int REPLAYS_AT_ONCE = 8;
  private static final int FILES_AT_ONCE = 4;
  private static final int FILES_AT_ONCE_FOR_FEW_OBJECTS = 16;

  /** An archive is at most 10 s behind, unless something is wrong. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(15);

  private static final Duration POLL = Duration.ofMillis(200);

  /** What one shard's history has to say. */
  private sealed interface Part {}

  private record Present(ShardFiles files, OpenBase base, List<Segment> log, Removals removals)
      implements Part {}

  /** It had not been made yet, or had retired. */
  private record Absent() implements Part {}

  private record Unknown(BackupException why) implements Part {}

  /** A shard's objects at the moment. The snapshot is null if none of them is wanted. */
  private record Rebuilt(Present part, ShardState state, Snapshot rows, KnownShards known) {}

  private final Archive archive;
  private final long time;
  private final List<Part> parts;

  /** It waits a little for a time that the archive has nearly reached. */
  public Moment(Archive archive, long time)
      throws BackupException, IOException, InterruptedException {
    this.archive = archive;
    this.time = time;
    long deadlineNanos = System.nanoTime() + LONGEST_WAIT.toNanos();
    Map<Integer, Part> byShard = new TreeMap<>();
    // A shard is noted before any other's log passes its birth, so the last look must come last.
    for (Roster roster = archive.checkedRoster();
        !byShard.keySet().containsAll(roster.shards());
        roster = archive.roster()) {
      Roster known = roster;
      List<Integer> added =
          roster.shards().stream().filter(it -> !byShard.containsKey(it)).toList();
      List<Part> found =
          Parallel.map(added, SHARDS_AT_ONCE, it -> awaitPart(it, known, deadlineNanos));
      IntStream.range(0, added.size()).forEach(i -> byShard.put(added.get(i), found.get(i)));
    }
    this.parts = List.copyOf(byShard.values());
    if (parts.stream().noneMatch(Present.class::isInstance)) {
      throw failures().findFirst().orElseGet(() -> tooEarly("the cluster did not exist yet"));
    }
  }

  public long time() {
    return time;
  }

  private BackupException tooEarly(String why) {
    return BackupException.outsideHistory(
        "%s is before the archive's history: %s".formatted(Times.instant(time), why));
  }

  private Stream<BackupException> failures() {
    return parts.stream().filter(Unknown.class::isInstance).map(it -> ((Unknown) it).why());
  }

  private Part awaitPart(int shard, Roster first, long deadlineNanos)
      throws BackupException, IOException, InterruptedException {
    for (Roster roster = first; ; roster = archive.roster()) {
      try {
        Optional<Part> part =
            partOf(archive.shard(shard), roster, System.nanoTime() - deadlineNanos < 0);
        if (part.isPresent()) {
          return part.get();
        }
      } catch (BackupException e) {
        return new Unknown(e);
      }
      Thread.sleep(POLL);
    }
  }

  /** Empty if it is worth asking again. */
  private Optional<Part> partOf(ShardFiles files, Roster roster, boolean mayWait)
      throws BackupException, IOException {
    return switch (new Timeline(files, roster).at(time)) {
      case Timeline.Absent _ -> Optional.of(new Absent());
      case Timeline.Present(Base base, List<Segment> log) ->
          Optional.of(new Present(files, files.open(base), log, Removals.after(time, files)));
      case Timeline.Lacking(long from, Cause cause, BackupException why) -> {
        boolean isNear = from == Timeline.EVER || time - from < LONGEST_WAIT.toNanos();
        if (mayWait && isNear && cause == Cause.UNDELIVERED) {
          yield Optional.empty();
        }
        throw why;
      }
    };
  }

  /**
   * A backup of the selected objects, in the scratch folder. If they are named, it does without a
   * shard whose history is missing or damaged, provided that each is found in another.
   */
  public BackupReader extract(Selection wanted, Scratch scratch)
      throws BackupException, IOException, InterruptedException {
    Queue<BackupException> failures = new ConcurrentLinkedQueue<>(failures().toList());
    if (wanted.names().isEmpty() && !failures.isEmpty()) {
      throw failures.element();
    } else if (wanted.needsKeys()) {
      requireAllPlaces();
    }
    List<Present> present =
        parts.stream().filter(Present.class::isInstance).map(Present.class::cast).toList();
    List<Rebuilt> shards =
        Parallel.map(
                present,
                REPLAYS_AT_ONCE,
                part -> {
                  Optional<Rebuilt> rebuilt = Optional.empty();
                  try {
                    rebuilt = Optional.of(rebuild(part, wanted, scratch));
                    archive.requireNotesOf(part.files().shard, rebuilt.get().known());
                  } catch (BackupException e) {
                    if (wanted.names().isEmpty()) {
                      throw e;
                    }
                    failures.add(e);
                  }
                  return rebuilt;
                })
            .stream()
            .flatMap(Optional::stream)
            .toList();
    BackupStorage folder = folderFor(shards, scratch);
    var writer = new ChunkWriter(folder, Manifest.idOfMoment(archive.cluster(), time));
    ReadSnapshot.Builder all = ReadSnapshot.newBuilder();
    shards.forEach(
        it ->
            all.putCommittedTransfers(
                it.part().files().shard, it.state().getTransfers().getLastCommitted()));
    ReadSnapshot read = all.build();
    Set<String> unfound = ConcurrentHashMap.newKeySet();
    wanted.names().filter(_ -> !failures.isEmpty()).ifPresent(unfound::addAll);
    List<Source> sources =
        Parallel.map(shards, REPLAYS_AT_ONCE, it -> export(it, read, writer, unfound));
    if (!unfound.isEmpty() || shards.isEmpty()) {
      throw failures.element();
    }
    Manifest newest =
        shards.stream()
            .map(it -> it.part().base())
            .max(comparingLong(it -> it.base().time()))
            .orElseThrow()
            .rows()
            .manifest();
    return new BackupReader(folder, newest.asOfMoment(time, sources));
  }

  private static BackupStorage folderFor(List<Rebuilt> shards, Scratch scratch)
      throws BackupException, IOException {
    BackupStorage main = scratch.newFolder(/* isConfined= */ false);
    Map<String, BackupStorage> parts = new HashMap<>();
    for (Rebuilt shard : shards) {
      String jurisdiction = shard.part().base().source().jurisdiction();
      if (!jurisdiction.isEmpty() && shard.rows() != null) {
        parts.put(jurisdiction, scratch.newFolder(/* isConfined= */ true));
      } else {
        parts.putIfAbsent(jurisdiction, main);
      }
    }
    return new SplitStorage(main, parts);
  }

  private void requireAllPlaces() throws BackupException, IOException {
    String name = archive.placesNotGiven(time).stream().findFirst().orElse(null);
    if (name != null) {
      throw new BackupException(
          name.isEmpty()
              ? "this is a jurisdiction's place. Give the cluster's own, and this one with --place-of"
              : "the history of jurisdiction %1$s has a place of its own. Give --place-of %1$s=PLACE"
                  .formatted(name));
    }
  }

  private Rebuilt rebuild(Present part, Selection wanted, Scratch scratch)
      throws BackupException, IOException, InterruptedException {
    OpenBase base = part.base();
    var replay =
        new LazyReplay(base.header().getState(), scratch, !base.source().jurisdiction().isEmpty());
    var sieve = new Sieve(part.removals());
    int atOnce = wanted.names().isPresent() ? FILES_AT_ONCE_FOR_FEW_OBJECTS : FILES_AT_ONCE;
    Pipeline.forEachResult(
        chunksOf(base, wanted),
        FILES_AT_ONCE,
        chunk -> readChunk(part, chunk, wanted),
        pieces -> {
          for (ObjectPiece piece : pieces) {
            ObjectPiece left = sieve.leaveOf(piece, base.base());
            requireNoLoss(sieve);
            replay.add(left);
          }
        });
    KnownShards[] known = {base.header().getKnown()};
    long[] reached = {base.base().time()};
    Pipeline.forEachResult(
        part.log(),
        atOnce,
        segment -> Map.entry(segment, part.files().read(segment, wanted)),
        file -> {
          try {
            for (Change change : file.getValue().changes()) {
              if (change.getTime() > reached[0] && change.getTime() <= time) {
                Change left = sieve.leaveOf(change);
                requireNoLoss(sieve);
                replay.apply(left);
              }
            }
          } catch (HistoryReplay.OutOfSequence e) {
            throw ShardFiles.damaged(
                part.files().pathOf(file.getKey().name()), "does not fit: " + e.getMessage());
          }
          known[0] = file.getValue().known();
          reached[0] = file.getKey().to();
        });
    return new Rebuilt(
        part, replay.state, replay.begun == null ? null : replay.begun.finish(), known[0]);
  }

  /** An erased object counts as deleted. One that has gone into a jurisdiction still exists. */
  private void requireNoLoss(Sieve sieve) throws BackupException {
    if (!sieve.losses().isEmpty()) {
      throw sieve.losses().iterator().next().at(time);
    }
  }

  /**
   * Whether the object has been erased since. The moment has nothing of its erased life.
   *
   * @param erasures how many it had had by then. A later purge may be for one of those
   */
  public boolean isErased(String object, long erasures) {
    return parts.stream()
        .map(it -> it instanceof Present part ? part.removals().erased().get(object) : null)
        .anyMatch(it -> it != null && (!it.isCounted() || it.count() > erasures));
  }

  /** Most shards have none of a few objects, and then need no table. */
  private static final class LazyReplay {
    private final Scratch scratch;
    private final boolean isConfined;
    ShardState state;
    HistoryReplay begun;

    LazyReplay(ShardState state, Scratch scratch, boolean isConfined) {
      this.isConfined = isConfined;
      this.state = state;
      this.scratch = scratch;
    }

    void add(ObjectPiece piece) throws BackupException, IOException {
      replay().add(piece);
    }

    void apply(Change change) throws HistoryReplay.OutOfSequence, BackupException, IOException {
      state = change.hasShard() ? change.getShard() : state;
      if (begun != null || !change.hasShard()) {
        replay().apply(change);
      }
    }

    private HistoryReplay replay() throws BackupException, IOException {
      begun = begun != null ? begun : new HistoryReplay(scratch.newTable(isConfined), state);
      return begun;
    }
  }

  /** A base's rows are in the order of their keys, so an object lies in few of its files. */
  private static List<Manifest.Chunk> chunksOf(OpenBase base, Selection wanted) {
    List<Manifest.Chunk> all = base.source().chunks();
    if (wanted.needsKeys()) {
      return all;
    }
    List<KeyRange> ranges =
        wanted
            .names()
            .map(names -> names.stream().flatMap(it -> HistoryReplay.rowsOf(it).stream()).toList())
            .orElse(List.of(HistoryReplay.rowsOfAllObjects()));
    List<ByteString> ends = base.header().getEndsList();
    var needed = new BitSet();
    for (KeyRange range : ranges) {
      needed.set(chunkOf(range.getFrom(), ends), chunkOf(range.getTo(), ends) + 1);
    }
    return needed.stream().filter(i -> i < all.size()).mapToObj(all::get).toList();
  }

  private static int chunkOf(ByteString key, List<ByteString> ends) {
    int found = Collections.binarySearch(ends, key, ByteString.unsignedLexicographicalComparator());
    return found >= 0 ? found + 1 : -found - 1;
  }

  private static List<ObjectPiece> readChunk(Present part, Manifest.Chunk chunk, Selection wanted)
      throws BackupException, IOException {
    try {
      return part.base().rows().read(part.base().source(), chunk).getPiecesList().stream()
          .filter(piece -> wanted.includes(piece.getObject()))
          .toList();
    } catch (BackupException e) {
      throw new BackupException(
          "in %s, %s".formatted(part.files().pathOf(Base.ROWS), e.getMessage()));
    }
  }

  private static Source export(
      Rebuilt shard, ReadSnapshot read, ChunkWriter writer, Set<String> unfound)
      throws BackupException, IOException, InterruptedException {
    return writer
        .write(
            shard.part().base().source(),
            FILES_AT_ONCE,
            ChunkWriter.following(
                from -> {
                  ExportPage page =
                      shard.rows() == null
                          ? ExportPage.getDefaultInstance()
                          : HistoryReplay.read(
                              shard.rows(), read.toBuilder().setFrom(from).build());
                  if (!unfound.isEmpty()) {
                    noteOpenObjects(page, unfound);
                  }
                  return page;
                }))
        .source();
  }

  /** A copy that is still arriving counts only if the other shard's history says so. */
  private static void noteOpenObjects(ExportPage page, Set<String> unfound) throws IOException {
    for (ObjectPiece piece : page.getPiecesList()) {
      Lease lease = Lease.parseFrom(piece.getLease());
      if (piece.hasLease() && lease.getIncomingPieces() == 0 && !lease.getIsSecondCopy()) {
        unfound.remove(piece.getObject());
      }
    }
  }
}
