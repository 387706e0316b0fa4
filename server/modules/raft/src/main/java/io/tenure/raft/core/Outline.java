package io.tenure.raft.core;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** All that Raft knows of a log without reading it: terms, voters, and which entries are large. */
public final class Outline {
  /** Voters, and an index after which no entry names others, up to the one that was asked about. */
  public record Named(long sinceIndex, Voters voters) {}

  private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();
  private final NavigableMap<Long, Voters> votersByIndex = new TreeMap<>();
  private final NavigableMap<Long, Integer> largeSizes = new TreeMap<>();
  private long firstIndex = 1;
  private long lastIndex;

  // Nearly every question is about the end of the log, and is answered from these.
  private long lastTerm;
  private long lastTermsFirstIndex;
  private Named newest = new Named(0, Voters.NONE);

  /** Takes in the next entry. The first one may have any index. */
  public void add(Entry entry) {
    if (termsByFirstIndex.isEmpty()) {
      firstIndex = entry.index();
    }
    lastIndex = entry.index();
    if (entry.term() != lastTerm) {
      termsByFirstIndex.put(lastIndex, entry.term());
      noteEnd();
    }
    if (entry.namesVoters()) {
      votersByIndex.put(lastIndex, entry.voters());
      noteEnd();
    }
    if (entry.data().size() > Calls.APPEND_BYTES) {
      largeSizes.put(lastIndex, entry.data().size());
    }
  }

  public long firstIndex() {
    return firstIndex;
  }

  public long lastIndex() {
    return lastIndex;
  }

  public Position end() {
    return new Position(lastTerm, lastIndex);
  }

  /** 0 if it is not known. It may be known for the entry just before the first. */
  public long termAt(long index) {
    if (index > lastIndex || index < firstIndex - 1) {
      return 0;
    } else if (index >= lastTermsFirstIndex) {
      return lastTerm;
    }
    Map.Entry<Long, Long> run = termsByFirstIndex.floorEntry(index);
    return run == null ? 0 : run.getValue();
  }

  /** By the last entry that names any, whether or not it is committed. */
  public Named newestVoters() {
    return newest;
  }

  public Optional<Named> votersAt(long index) {
    return Optional.ofNullable(votersByIndex.floorEntry(index))
        .map(it -> new Named(it.getKey(), it.getValue()));
  }

  /** The last index before the first entry after this one that names voters. */
  long beforeVotersAfter(long index) {
    return newest.sinceIndex > index ? votersByIndex.higherKey(index) - 1 : lastIndex;
  }

  /** The most data that an append can have if it begins with this entry. */
  int appendBytesFrom(long index) {
    return largeSizes.getOrDefault(index, Calls.APPEND_BYTES);
  }

  /**
   * The last entry that this log may share with one that has this entry. Terms never fall along a
   * log, so all entries of a higher term are ruled out at once.
   */
  public Position lastThatMayMatch(Position theirs) {
    long low = 0;
    long high = Math.min(theirs.index(), lastIndex);
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (termAt(middle) <= theirs.term()) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return new Position(termAt(low), low);
  }

  void truncateFrom(long index) {
    termsByFirstIndex.tailMap(index).clear();
    votersByIndex.tailMap(index).clear();
    largeSizes.tailMap(index).clear();
    lastIndex = index - 1;
    noteEnd();
  }

  /** Leaves no entry. */
  void restartAfter(Checkpoint checkpoint) {
    truncateFrom(0);
    firstIndex = checkpoint.index() + 1;
    lastIndex = checkpoint.index();
    learnFrom(checkpoint);
  }

  /** The checkpoint must end within this log, or just before it. */
  void learnFrom(Checkpoint checkpoint) {
    if (termAt(checkpoint.index()) == 0) {
      termsByFirstIndex.put(checkpoint.index(), checkpoint.end().term());
    }
    if (votersAt(checkpoint.index()).isEmpty()) {
      votersByIndex.put(checkpoint.index(), checkpoint.voters());
    }
    noteEnd();
  }

  void dropBefore(long index) {
    firstIndex = index;
    keepFrom(termsByFirstIndex, index - 1);
    keepFrom(votersByIndex, index - 1);
    largeSizes.headMap(index).clear();
  }

  private static void keepFrom(NavigableMap<Long, ?> runs, long index) {
    Long inForce = runs.floorKey(index);
    if (inForce != null) {
      runs.headMap(inForce).clear();
    }
  }

  private void noteEnd() {
    Map.Entry<Long, Long> run = termsByFirstIndex.lastEntry();
    lastTerm = run == null ? 0 : run.getValue();
    lastTermsFirstIndex = run == null ? 0 : run.getKey();
    newest = votersAt(lastIndex).orElse(new Named(0, Voters.NONE));
  }
}
