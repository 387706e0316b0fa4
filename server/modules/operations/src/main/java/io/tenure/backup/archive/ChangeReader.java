package io.tenure.backup.archive;

import static java.util.Comparator.comparingLong;

import io.tenure.backup.BackupException;
import io.tenure.backup.Parallel;
import io.tenure.backup.Selection;
import io.tenure.backup.archive.ShardFiles.Chain;
import io.tenure.wire.Change;
import io.tenure.wire.Lease;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * Reads the commits of all shards in the order of their times. That is each object's own order too,
 * wherever it moves, so one time says how far a reader has got. It holds a bounded number of bytes,
 * however many shards there are.
 */
public final class ChangeReader {
  /** Where it has got to in one shard's log. */
  private static final class Track {
    final ShardFiles files;
    final ArrayDeque<Change> unread = new ArrayDeque<>();
    final ArrayDeque<Segment> listed = new ArrayDeque<>();
    long reached;
    boolean keepsNoShares;

    Track(ShardFiles files, long reached) {
      this.files = files;
      this.reached = reached;
    }
  }

  /** One listing serves for so much of a log. */
  private static final Duration LOOK_AHEAD = Duration.ofMinutes(1);

  /** For all shards together. What does not fit is read again later. */
  private static final long MOST_HELD_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, 4 << 20, 64 << 20);

  private static final int FILES_AT_ONCE = 4;

  private final Archive archive;
  private final Selection wanted;
  private final Map<Integer, Track> tracks = new TreeMap<>();
  private long position;

  /** Every shard's changes up to here are in memory, or have been handed out. */
  private long horizon;

  public ChangeReader(Archive archive, Selection wanted, long after) {
    this.archive = archive;
    this.wanted = wanted;
    this.position = after;
    this.horizon = after;
  }

  /** The earliest position from which no change has been pruned. */
  public static long start(Archive archive) throws BackupException, IOException {
    Roster roster = archive.roster();
    long start = 0;
    for (int shard : roster.shards()) {
      List<Segment> first = new ArrayList<>();
      archive.shard(shard).visitSegmentsAfter(0, segment -> !first.add(segment));
      long from =
          first.isEmpty() ? roster.retired().getOrDefault(shard, 0L) : first.getFirst().from();
      start = from == roster.born().getOrDefault(shard, 0L) ? start : Math.max(start, from);
    }
    return start;
  }

  /** Among the commits come the changes by which objects leave for another shard. 0 for others. */
  public static int movesTo(Change change) throws IOException {
    return change.hasLease() ? Lease.parseFrom(change.getLease()).getMovedTo() : 0;
  }

  /** All commits up to this time have been handed out. */
  public long position() {
    return position;
  }

  /**
   * The next commits, up to about so many bytes of them. If the position has not changed, the
   * archive has no more yet.
   */
  public List<Change> next(int mostBytes)
      throws BackupException, IOException, InterruptedException {
    if (horizon <= position) {
      advance();
    }
    var heads = new PriorityQueue<Track>(comparingLong(it -> it.unread.element().getTime()));
    tracks.values().stream().filter(it -> !it.unread.isEmpty()).forEach(heads::add);
    List<Change> changes = new ArrayList<>();
    long bytes = 0;
    while (!heads.isEmpty() && heads.element().unread.element().getTime() <= horizon) {
      Track track = heads.remove();
      if (bytes >= mostBytes && track.unread.element().getTime() > changes.getLast().getTime()) {
        position = changes.getLast().getTime();
        return changes;
      }
      changes.add(track.unread.remove());
      bytes += changes.getLast().getSerializedSize();
      if (!track.unread.isEmpty()) {
        heads.add(track);
      }
    }
    position = horizon;
    return changes;
  }

  /** A shard is noted before any other's log passes its birth, so the roster is read last. */
  private void advance() throws BackupException, IOException, InterruptedException {
    List<Track> behind = tracks.values().stream().filter(it -> it.reached <= position).toList();
    List<Optional<BackupException>> holes = Parallel.map(behind, FILES_AT_ONCE, this::readOn);
    Roster roster = tracks.isEmpty() ? archive.checkedRoster() : archive.roster();
    boolean isNew = false;
    for (int shard : roster.shards()) {
      Track track = tracks.get(shard);
      if (track == null) {
        isNew = true;
        track = new Track(archive.shard(shard), position);
        tracks.put(shard, track);
      }
      int place = behind.indexOf(track);
      if (roster.isUnbornAt(shard, track.reached)) {
        track.reached = roster.birthOf(shard).orElseThrow();
      } else if (roster.isRetiredAt(shard, track.reached)) {
        track.reached = Long.MAX_VALUE;
      } else if (place >= 0 && track.reached <= position) {
        if (holes.get(place).isPresent()) {
          throw holes.get(place).get();
        } else if (roster.retired().containsKey(shard)) {
          endRetired(track, roster.retired().get(shard));
        }
      }
    }
    horizon = tracks.values().stream().mapToLong(it -> it.reached).min().orElse(position);
    if (isNew && horizon <= position) {
      advance();
    }
  }

  /** Its last file may have come only after it was looked for. */
  private void endRetired(Track track, long retired) throws BackupException, IOException {
    if (readOn(track).isEmpty() && track.reached <= position) {
      if (!track.keepsNoShares && !endsWithoutShares(track.files, track.reached)) {
        throw track.files.holeAt(track.reached, retired);
      }
      track.reached = Long.MAX_VALUE;
    }
  }

  /** For a reader that has begun between the shard's last file and the note of its retirement. */
  private static boolean endsWithoutShares(ShardFiles files, long time)
      throws BackupException, IOException {
    Segment[] last = {null};
    files.visitSegmentsAfter(time - Duration.ofHours(1).toNanos(), it -> (last[0] = it) != null);
    return last[0] != null && files.read(last[0], Selection.NOTHING).keepsNoShares();
  }

  /** Takes the shard's next file if there is one. Otherwise it says whether there is a hole. */
  private Optional<BackupException> readOn(Track track) throws BackupException, IOException {
    if (track.listed.isEmpty()) {
      Chain chain =
          track.files.chain(
              OptionalLong.empty(), track.reached, track.reached + LOOK_AHEAD.toNanos());
      if (chain.segments().isEmpty()) {
        return chain.resumes().isPresent()
            ? Optional.of(track.files.holeAt(track.reached, chain.resumes().getAsLong()))
            : Optional.empty();
      }
      track.listed.addAll(chain.segments());
    }
    Segment segment = track.listed.element();
    SegmentFile file = track.files.read(segment, wanted);
    archive.requireNotesOf(track.files.shard, file.known());
    long room = MOST_HELD_BYTES / tracks.size();
    long after = track.reached;
    for (Change change : file.changes()) {
      if (change.getTime() > after
          && (change.hasCommit() || change.hasScrubbed() || movesTo(change) != 0)) {
        // The changes of one command share their time.
        if (room <= 0 && change.getTime() > track.reached) {
          return Optional.empty();
        }
        room -= change.getSerializedSize();
        track.unread.add(change);
        track.reached = change.getTime();
      }
    }
    track.listed.remove();
    track.reached = segment.to();
    track.keepsNoShares = file.keepsNoShares();
    return Optional.empty();
  }
}
