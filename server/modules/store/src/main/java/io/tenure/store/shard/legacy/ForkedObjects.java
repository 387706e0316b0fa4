package io.tenure.store.shard.legacy;

import io.tenure.group.Records;
import io.tenure.store.shard.ledger.MoveRules;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Hashes;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Finds the objects of which a backup has a second copy, so that a restore does not mix the two.
 * Unless a {@link HomeAudit} had marked that copy, this takes a second look at the backup. Any
 * thread may use it.
 */
public final class ForkedObjects {
  private record Copy(int shard, long moves, long commits) {}

  /** The hashes of all objects' names, since the names themselves might not fit in memory. */
  private final LongStream.Builder hashes = LongStream.builder();

  private final Set<Long> repeatedHashes = new HashSet<>();
  private final Map<String, List<Copy>> rivals = new HashMap<>();
  private final Map<String, Integer> homes = new HashMap<>();

  /** By object and shard, why that copy is left out. */
  private final Map<String, Map<Integer, String>> leftOut = new TreeMap<>();

  public synchronized void note(int shard, String object, Lease lease) {
    if (lease.getIsSecondCopy()) {
      leaveOut(object, shard, "its cluster had set it aside");
    } else if (MoveRules.isObject(lease)) {
      hashes.add(Hashes.of(object));
    }
  }

  /** To be asked once. If so, all pages go to {@link #noteAgain}, and then {@link #choose} runs. */
  public synchronized boolean needsSecondLook() {
    long[] sorted = hashes.build().sorted().toArray();
    for (int i = 1; i < sorted.length; i++) {
      if (sorted[i] == sorted[i - 1]) {
        repeatedHashes.add(sorted[i]);
      }
    }
    return !repeatedHashes.isEmpty();
  }

  /** Takes the pages of shards and of the directory alike. */
  public synchronized void noteAgain(int group, ExportPage page) {
    for (ExportPage.Home home : page.getHomesList()) {
      if (repeatedHashes.contains(Hashes.of(home.getObject()))) {
        homes.put(home.getObject(), home.getShard());
      }
    }
    for (ObjectPiece piece : page.getPiecesList()) {
      Lease lease = Records.parse(Lease.parser(), piece.getLease());
      if (MoveRules.isObject(lease) && repeatedHashes.contains(Hashes.of(piece.getObject()))) {
        rivals
            .computeIfAbsent(piece.getObject(), _ -> new ArrayList<>())
            .add(new Copy(group, lease.getMoves(), lease.getSequence()));
      }
    }
  }

  /** A backup has no forwards, so its directory may name a shard that has neither copy. */
  public synchronized void choose() {
    rivals.forEach(
        (object, copies) -> {
          int home = homes.getOrDefault(object, 0);
          Copy chosen =
              Collections.max(
                  copies,
                  Comparator.comparing((Copy it) -> it.shard() == home)
                      .thenComparingLong(Copy::moves)
                      .thenComparingLong(Copy::commits)
                      .thenComparingInt(it -> -it.shard()));
          String why =
              chosen.shard() == home
                  ? "the directory names shard " + home
                  : "the directory names neither, and that in shard %d has the longer history"
                      .formatted(chosen.shard());
          copies.stream()
              .filter(it -> it.shard() != chosen.shard())
              .forEach(it -> leaveOut(object, it.shard(), why));
        });
  }

  private void leaveOut(String object, int shard, String why) {
    leftOut.computeIfAbsent(object, _ -> new TreeMap<>()).put(shard, why);
  }

  public synchronized boolean isLeftOut(String object, int shard) {
    return leftOut.getOrDefault(object, Map.of()).containsKey(shard);
  }

  /** One sentence for each copy that a restore leaves out. */
  public synchronized List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    leftOut.forEach(
        (object, reasons) ->
            reasons.forEach(
                (shard, why) ->
                    warnings.add(
                        "The backup has a second copy of %s, from shard %d. A restore leaves it out, because %s."
                            .formatted(object.replaceAll("\\p{Cntrl}", "?"), shard, why))));
    return warnings;
  }
}
