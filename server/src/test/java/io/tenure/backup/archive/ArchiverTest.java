package io.tenure.backup.archive;

import static io.tenure.backup.archive.ArchivedShard.awaitThat;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.backup.archive.ArchivedShard.Store;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Formats;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's archivers, with leaders that change and a place that hangs or fails. */
@Execution(ExecutionMode.CONCURRENT)
class ArchiverTest {
  private static final long AMPLE_BYTES = 1 << 30;

  @Test
  void aDeposedLeadersFileArrivesAfterThePurge_thePurgeWaitsForItAndIsMadeAgain(@TempDir Path place)
      throws Exception {
    var mayArrive = new CompletableFuture<Void>();
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      Store first = shard.stores.getFirst();
      shard.elect(first);
      shard.write("t/ann", "<erased>");
      shard.awaitDelivery();
      var isOnItsWay = new CompletableFuture<Void>();
      first.storage.fault =
          (isWrite, name, request) -> {
            if (isWrite && name.contains(Segment.FOLDER)) {
              isOnItsWay.complete(null);
              mayArrive.join();
            }
            request.make();
          };
      awaitThat(isOnItsWay::isDone);
      shard.elect(shard.stores.getLast());
      long round = shard.orderPurge("t/ann", shard.erase("t/ann"));
      try {
        awaitThat(() -> shard.hasMadeAPassFor(round));
        assertThat(shard.textsInFiles()).isEmpty();
        long between = shard.write("t/ann", "<later life>").getTime();
        shard.awaitDelivery();
        assertThat(shard.hasPurges()).isTrue();

        mayArrive.complete(null);
        awaitThat(() -> !shard.hasPurges() && first.archivers.haveStopped());
        assertThat(shard.textsInFiles()).containsOnly("<later life>");
        assertThat(shard.textsAt(between)).containsOnly("<later life>");
      } finally {
        mayArrive.complete(null);
      }
    }
  }

  @Test
  void theUpgradeIsNotOver_theLogsFilesHaveTheClustersFormat(@TempDir Path place) throws Exception {
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      shard.setFormat(Formats.OLDEST_SERVED);
      shard.elect(shard.stores.getFirst());
      shard.write("t/ann", "<during>");
      shard.awaitDelivery();
      awaitThat(() -> shard.formatOfNewestLogFile() == Formats.OLDEST_SERVED);

      shard.setFormat(Formats.SIXTH);
      shard.write("t/ann", "<afterwards>");
      awaitThat(() -> shard.formatOfNewestLogFile() == Formats.SIXTH);
    }
  }

  @Test
  void aDeposedLeadersHeaderHasOutlastedItsRows_thePurgeGoesOn(@TempDir Path place)
      throws Exception {
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      shard.elect(shard.stores.getFirst());
      shard.write("t/kept", "<stays>");
      for (String object : List.of("t/ann", "t/bob")) {
        shard.write(object, "<erased>");
        shard.orderPurge(object, shard.erase(object));
        awaitThat(() -> !shard.hasPurges());
      }
      ShardFiles files = shard.files();
      Base middle = files.bases().get(1);
      for (BackupStorage.Listed rows : files.storage.listAll(Base.ROWS + middle.id() + "/")) {
        files.storage.delete(rows.name());
      }

      shard.write("t/eve", "<erased>");
      shard.orderPurge("t/eve", shard.erase("t/eve"));
      awaitThat(() -> !shard.hasPurges());
      assertThat(shard.textsInFiles()).containsOnly("<stays>");
      assertThat(shard.textsAt(middle.time())).containsOnly("<stays>");
    }
  }

  @Test
  void aDeposedLeaderRewritesAHeaderLate_theBaseIsKept(@TempDir Path place) throws Exception {
    var mayArrive = new CompletableFuture<Void>();
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      Store first = shard.stores.getFirst();
      shard.elect(first);
      for (String object : List.of("t/ann", "t/bob")) {
        shard.write(object, "<erased>");
      }
      shard.write("t/kept", "<stays>");
      shard.orderPurge("t/ann", shard.erase("t/ann"));
      awaitThat(() -> !shard.hasPurges());
      Base base = shard.files().bases().getLast();
      var isOnItsWay = new CompletableFuture<Void>();
      first.storage.fault =
          (_, name, request) -> {
            if (name.endsWith(base.name())) {
              isOnItsWay.complete(null);
              mayArrive.join();
            }
            request.make();
          };
      try {
        long round = shard.orderPurge("t/bob", shard.erase("t/bob"));
        awaitThat(isOnItsWay::isDone);
        shard.elect(shard.stores.getLast());
        awaitThat(() -> shard.hasMadeAPassFor(round));
      } finally {
        mayArrive.complete(null);
      }
      awaitThat(() -> !shard.hasPurges());

      assertThat(shard.files().bases()).contains(base);
      assertThat(shard.textsAt(base.time())).containsOnly("<stays>");
      assertThat(shard.textsInFiles()).containsOnly("<stays>");
    }
  }

  @Test
  void aBasesFileEndsWithinAnErasedMap_theKeyAtThatBoundaryGoesToo(@TempDir Path place)
      throws Exception {
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      shard.elect(shard.stores.getFirst());
      for (int i = 0; i < 80; i++) {
        shard.putEntry("t/ann", "<erased key " + i + ">", 100_000);
      }
      shard.write("t/bob", "<erased too>");
      for (String object : List.of("t/bob", "t/ann")) {
        shard.orderPurge(object, shard.erase(object));
        awaitThat(() -> !shard.hasPurges());
      }

      assertThat(shard.textsInFiles()).isEmpty();
    }
  }

  @Test
  void theLeaderLacksThePlace_changesAndPurgesWaitForOneThatHasIt(@TempDir Path place)
      throws Exception {
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      Store unplaced = shard.stores.getLast();
      unplaced.hasPlace = false;
      shard.elect(shard.stores.getFirst());
      shard.write("t/ann", "<erased>");
      shard.awaitDelivery();

      shard.elect(unplaced);
      long meanwhile = shard.write("t/bob", "<meanwhile>").getTime();
      long round = shard.orderPurge("t/ann", shard.erase("t/ann"));
      awaitThat(
          () ->
              shard.hasMadeAPassFor(round)
                  || unplaced.archivers.vitals().getArchive().getPurgeObstaclesCount() > 0);
      assertThat(shard.hasMadeAPassFor(round)).isFalse();
      assertThat(unplaced.archivers.vitals().getArchive().getPurgeObstacles(0))
          .contains("lacks --archive");

      shard.elect(shard.stores.getFirst());
      awaitThat(() -> !shard.hasPurges());
      assertThat(shard.textsInFiles()).containsOnly("<meanwhile>");
      assertThat(shard.textsAt(meanwhile)).containsOnly("<meanwhile>");
    }
  }

  @Test
  void aNameIsWrittenBetweenItsErasureAndThePurge_everyMomentHasThatLife(@TempDir Path place)
      throws Exception {
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      shard.elect(shard.stores.getFirst());
      long before = shard.write("t/ann", "<erased>").getTime();
      shard.write("t/bob", "<erased too>");
      long count = shard.erase("t/ann");
      long inTheLog = shard.write("t/ann", "<later life>").getTime();
      // Another's purge writes a base, which then has the later life.
      shard.orderPurge("t/bob", shard.erase("t/bob"));
      awaitThat(() -> !shard.hasPurges());
      long afterABase = shard.renew().getTime();
      shard.orderPurge("t/ann", count);
      awaitThat(() -> !shard.hasPurges());

      assertThat(shard.textsAt(before)).isEmpty();
      assertThat(shard.textsAt(inTheLog)).containsOnly("<later life>");
      assertThat(shard.textsAt(afterABase)).containsOnly("<later life>");
      assertThat(shard.textsInFiles()).containsOnly("<later life>");
    }
  }

  @Test
  void aStoreIsAboutToStop_itDeliversItsLastChanges(@TempDir Path place) throws Exception {
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      Store store = shard.stores.getFirst();
      shard.elect(store);
      shard.awaitDelivery();
      long time = shard.write("t/ann", "<the last>").getTime();

      awaitThat(store.archivers.hurry()::getAsBoolean);
      store.storage.fault = (_, _, _) -> {};

      assertThat(shard.archive.end()).isGreaterThanOrEqualTo(time);
    }
  }

  /** Expected to fail: see journal/bugs/unshared-folder-goes-unnoticed.md. */
  @Test
  void allStoresAreLostJustAfterAWrite_theLatestMomentHasIt_expectedToFail(@TempDir Path place)
      throws Exception {
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      Store store = shard.stores.getFirst();
      shard.elect(store);
      shard.awaitDelivery();
      store.storage.fault = (_, _, _) -> {};

      long time = shard.write("t/ann", "<confirmed>").getTime();

      assertThat(shard.archive.end()).isLessThan(time);
    }
  }

  @Test
  void thePlaceRefusesEveryDelete_changesAreStillDelivered(@TempDir Path place) throws Exception {
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      var refusals = new Semaphore(0);
      shard.stores.getFirst().storage.fault =
          (isWrite, _, request) -> {
            if (!isWrite) {
              refusals.release();
              throw new IOException("refused");
            }
            request.make();
          };
      shard.elect(shard.stores.getFirst());
      awaitThat(refusals::tryAcquire);

      long time = shard.write("t/ann", "<afterwards>").getTime();
      shard.awaitDelivery();
      assertThat(shard.textsAt(time)).containsOnly("<afterwards>");
    }
  }

  @Test
  void thePlaceFails_noWriteIsSlowed_andTheGapIsAFailureUntilItIsClosed(@TempDir Path place)
      throws Exception {
    try (var shard = new ArchivedShard(place, 100_000)) {
      Store store = shard.stores.getFirst();
      shard.elect(store);
      shard.awaitDelivery();
      store.storage.fault =
          (_, _, _) -> {
            throw new IOException("down");
          };
      awaitThat(() -> store.archivers.vitals().getArchive().getPurgeObstaclesCount() > 0);
      for (int i = 0; i < 20; i++) {
        assertThat(shard.write("t/ann", "x".repeat(10_000)).getAllowedBytesPerSecond()).isZero();
      }
      awaitThat(() -> store.archivers.vitals().getArchive().getFailuresCount() > 0);

      store.storage.fault = FaultyStorage.NONE;
      awaitThat(() -> store.archivers.vitals().getArchive().getFailuresCount() == 0);
      long time = shard.write("t/ann", "<afterwards>").getTime();
      shard.awaitDelivery();
      assertThat(shard.textsAt(time)).containsOnly("<afterwards>");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void requestsHangFailAndRepeat_everyMomentIsRightAndNothingErasedIsLeft(
      long seed, @TempDir Path place) throws Exception {
    var random = new Random(seed);
    Map<Long, Set<String>> moments = new TreeMap<>();
    Map<String, String> state = new HashMap<>();
    Map<String, Set<String>> lives = new HashMap<>();
    Set<String> erased = new HashSet<>();
    try (var shard = new ArchivedShard(place, AMPLE_BYTES)) {
      shard.elect(shard.stores.getFirst());
      shard.awaitDelivery();
      shard.stores.forEach(it -> it.storage.fault = randomFault(new Random(random.nextLong())));
      for (int step = 0; step < 60; step++) {
        String object = "t/" + random.nextInt(3);
        int kind = random.nextInt(10);
        if (kind == 0) {
          shard.elect(shard.stores.get(random.nextInt(3)));
        } else if (kind == 1 && state.remove(object) != null) {
          shard.orderPurge(object, shard.erase(object));
          erased.addAll(lives.remove(object));
        } else {
          String text = "<step " + step + ">";
          BatchResult result = shard.write(object, text);
          state.put(object, text);
          lives.computeIfAbsent(object, _ -> new HashSet<>()).add(text);
          moments.put(result.getTime(), Set.copyOf(state.values()));
        }
        Thread.sleep(random.nextInt(500));
      }
      shard.stores.forEach(it -> it.storage.fault = FaultyStorage.NONE);
      awaitThat(() -> !shard.hasPurges());
      shard.awaitDelivery();

      assertThat(erased).isNotEmpty().doesNotContainAnyElementsOf(shard.textsInFiles());
      assertThat(ArchiveCheck.of(shard.archive)).hasSize(1);
      for (Map.Entry<Long, Set<String>> moment : moments.entrySet()) {
        assertThat(shard.textsAt(moment.getKey()))
            .containsExactlyInAnyOrderElementsOf(
                moment.getValue().stream().filter(it -> !erased.contains(it)).toList());
      }
    }
  }

  private static FaultyStorage.Fault randomFault(Random random) {
    return (_, _, request) -> {
      int kind = random.nextInt(20);
      if (kind == 0) {
        throw new IOException("the request is lost");
      } else if (kind <= 3) {
        LockSupport.parkNanos(Duration.ofMillis(random.nextInt(8000)).toNanos());
      }
      request.make();
      if (kind == 4) {
        throw new IOException("the answer is lost");
      } else if (kind == 5) {
        request.make();
      }
    };
  }
}
