package io.tenure.store.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.group.Leadership;
import io.tenure.group.Log;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.loop.Loop;
import io.tenure.loop.Pacer;
import io.tenure.store.export.HeldSnapshots;
import io.tenure.store.trial.TrialLeases;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.DirectoryEntry;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Imported;
import io.tenure.wire.Lengths;
import io.tenure.wire.Question;
import io.tenure.wire.TrialLease;
import io.tenure.wire.WhoLeads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * One replica of a directory partition.
 *
 * <p>A name's first home is written once. After a move the source updates it, and until then that
 * shard forwards whoever asks. So a hit on any replica, even a learner, leads to the object. A miss
 * is right only once an entry that was proposed after the question arrived has been applied.
 */
public final class Partition implements Machine {
  private static final Duration ENTRY_INTERVAL = Duration.ofMillis(2);
  private static final int MAX_WAITING = 100_000;
  private static final long DEFAULT_CACHE_BYTES = 1 << 20;

  private static final long QUIET_NANOS = Duration.ofMillis(200).toNanos();

  /** Those that ask about one new name are mostly a few edges, and its shard. */
  private static final int MOST_RIDERS = 8;

  /**
   * @param absentAtIndex an index at which the name had no home, or 0
   * @param riders later questions about the home that this one creates. They need no entry of their
   *     own, since a hit is right at any time
   */
  private record Waiter(
      Address asker,
      Question question,
      long entryNumber,
      long absentAtIndex,
      List<Waiter> riders) {}

  private final Table table;
  private final Log log;
  private final IntPredicate isShard;
  private final Leadership leadership;
  private final Loop loop;
  private final Pacer pacer;
  private final HomeCache cache;
  private final Lookups lookups;
  private final HeldSnapshots snapshots;
  private final TrialLeases trials;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final Map<String, Waiter> creators = new HashMap<>();
  private final DirectoryEntry.Builder nextEntry = DirectoryEntry.newBuilder();
  private long nextNumber = 1;
  private long proposedNanos;

  /** A partition that takes any number for a shard's. */
  public Partition(Parts parts) {
    this(parts, _ -> true);
  }

  /** A name's first home is for ever, so it has to be a shard in this node's map. */
  public Partition(Parts parts, IntPredicate isShard) {
    this(parts, isShard, () -> DEFAULT_CACHE_BYTES);
  }

  /** The same with so much of the heap for its homes. */
  public Partition(Parts parts, IntPredicate isShard, LongSupplier cacheBytes) {
    this.cache = new HomeCache(cacheBytes);
    this.isShard = isShard;
    this.table = parts.table();
    this.log = parts.log();
    log.letEntriesWaitForCompany();
    this.loop = parts.loop();
    this.leadership = new Leadership(parts);
    this.pacer = new Pacer(parts.loop(), ENTRY_INTERVAL, this::propose);
    this.lookups = new Lookups(parts, leadership, cache);
    this.snapshots = new HeldSnapshots(parts, leadership, HomeExporter::read);
    this.trials =
        new TrialLeases(parts, leadership, this::proposeTrial, this::answerTrial, _ -> true);
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Question question when !Lengths.fits(question.getObject()) -> {}
      case Question question when question.hasFindHome() -> lookups.add(from, question);
      case Question question when question.hasTrialLease() -> trials.consider(from, question);
      case Question question when question.hasReadSnapshot() -> snapshots.read(from, question);
      case Question question when question.hasSnapshot() || question.hasImportPage() ->
          proposeForBackup(from, question);
      case Question question -> consider(from, question);
      case WhoLeads _ -> leadership.keepInformed(from);
      default -> {}
    }
  }

  private void consider(Address asker, Question question) {
    Waiter creator = question.hasNewHome() ? null : creators.get(question.getObject());
    if (creator != null && creator.riders().size() < MOST_RIDERS) {
      creator.riders().add(new Waiter(asker, question, creator.entryNumber(), 0, List.of()));
      if (loop.nanoTime() - proposedNanos > QUIET_NANOS) {
        // The creator's entry may have been dropped, which only a later one can show.
        pacer.request();
      }
      return;
    }
    int shard = homeOf(question.getObject());
    if (shard != 0 && !isOutOfDateFor(question)) {
      leadership.answer(asker, question.getId(), Answer.newBuilder().setHome(shard));
    } else if (!leadership.leads() || (question.hasCreateHome() && !mayCreate(question))) {
      leadership.decline(asker, question);
    } else {
      long absentAtIndex = shard == 0 ? table.appliedIndex() : 0;
      awaitEntry(new Waiter(asker, question, nextNumber, absentAtIndex, new ArrayList<>(0)));
    }
  }

  private void awaitEntry(Waiter waiter) {
    Question question = waiter.question();
    if (waiters.size() == MAX_WAITING) {
      var _ = takeOldestWaiter();
    }
    if (question.getCreateHome() != 0) {
      creators.putIfAbsent(question.getObject(), waiter);
      nextEntry
          .addHomesBuilder()
          .setObject(question.getObject())
          .setShard(question.getCreateHome())
          .setMayFollow(question.getMayFollow())
          .setAbsentAtIndex(waiter.absentAtIndex());
    }
    if (question.hasNewHome()) {
      nextEntry
          .addHomesBuilder()
          .setObject(question.getObject())
          .setShard(question.getNewHome().getShard())
          .setMove(question.getNewHome().getMove());
    }
    waiters.add(waiter);
    pacer.request();
  }

  private Waiter takeOldestWaiter() {
    Waiter oldest = waiters.remove();
    if (oldest.question().getCreateHome() != 0) {
      creators.remove(oldest.question().getObject(), oldest);
    }
    return oldest;
  }

  private boolean mayCreate(Question question) {
    return isShard.test(question.getCreateHome()) && trials.admitsWriter(question.getObject());
  }

  private void proposeTrial(TrialLease lease) {
    nextEntry.addTrialLeases(lease);
    pacer.request();
  }

  private void answerTrial(TrialLease lease) {
    Answer.Builder answer = Answer.newBuilder().setHome(homeOf(lease.getObject()));
    leadership.answer(Address.host(lease.getHost()), lease.getQuestion(), answer);
  }

  private boolean isOutOfDateFor(Question question) {
    return question.hasNewHome()
        && question.getNewHome().getMove() > HomeRow.moveIn(rowOf(question.getObject(), 0));
  }

  private void proposeForBackup(Address asker, Question question) {
    snapshots.keepIfAsked(question);
    if (!leadership.leads()) {
      leadership.decline(asker, question);
      return;
    }
    if (question.hasSnapshot()) {
      nextEntry.addSnapshots(HeldSnapshots.orderOf(asker, question));
    } else {
      for (ExportPage.Home home : question.getImportPage().getHomesList()) {
        nextEntry.addHomesBuilder().setObject(home.getObject()).setShard(home.getShard());
      }
      waiters.add(new Waiter(asker, question, nextNumber, 0, List.of()));
    }
    pacer.request();
  }

  private void answerImport(Waiter waiter) {
    Question question = waiter.question();
    List<Integer> homes =
        question.getImportPage().getHomesList().stream()
            .map(home -> homeOf(home.getObject()))
            .toList();
    if (homes.contains(0)) {
      // Its own entry was dropped.
      leadership.decline(waiter.asker(), question);
    } else {
      Imported.Builder imported = Imported.newBuilder().addAllHomes(homes);
      leadership.answer(
          waiter.asker(), question.getId(), Answer.newBuilder().setImported(imported));
    }
  }

  private void propose() {
    if (leadership.leads()) {
      proposedNanos = loop.nanoTime();
      log.propose(nextEntry.setTerm(leadership.term()).setNumber(nextNumber++).build());
    }
    nextEntry.clear();
  }

  @Override
  public void apply(long index, ByteString bytes) {
    DirectoryEntry entry = Records.parse(DirectoryEntry.parser(), bytes);
    Map<String, Long> stagedMoves = new HashMap<>();
    for (DirectoryEntry.Home home : entry.getHomesList()) {
      long lastMove =
          stagedMoves.computeIfAbsent(
              home.getObject(), it -> HomeRow.moveIn(rowOf(it, home.getAbsentAtIndex())));
      if (home.getMove() > lastMove) {
        stagedMoves.put(home.getObject(), home.getMove());
        byte[] key = HomeRow.key(home.getObject());
        byte[] row = HomeRow.of(home);
        table.put(key, row);
        cache.put(key, row);
      }
    }
    table.commit(index);
    snapshots.follow(entry.getSnapshotsList());
    trials.applied(entry.getTerm(), entry.getTrialLeasesList());
    if (leadership.leads() && entry.getTerm() == leadership.term()) {
      answerUpTo(entry.getNumber());
    }
  }

  private void answerUpTo(long entryNumber) {
    while (!waiters.isEmpty() && waiters.element().entryNumber() <= entryNumber) {
      Waiter waiter = takeOldestWaiter();
      Question question = waiter.question();
      int shard = HomeRow.shardIn(rowOf(question.getObject(), waiter.absentAtIndex()));
      if (question.hasImportPage()) {
        answerImport(waiter);
      } else if ((shard == 0 && question.hasCreateHome()) || isOutOfDateFor(question)) {
        // Its own entry was dropped.
        decline(waiter);
      } else {
        answer(waiter, shard);
      }
    }
  }

  private void answer(Waiter waiter, int shard) {
    leadership.answer(
        waiter.asker(), waiter.question().getId(), Answer.newBuilder().setHome(shard));
    waiter.riders().forEach(rider -> answer(rider, shard));
  }

  private void decline(Waiter waiter) {
    leadership.decline(waiter.asker(), waiter.question());
    waiter.riders().forEach(this::decline);
  }

  @Override
  public void leaderChanged(String leader, long term) {
    leadership.changed(leader, term);
    waiters.forEach(this::decline);
    waiters.clear();
    creators.clear();
    // What was decided in one term must not be proposed in another.
    nextEntry.clear();
  }

  private int homeOf(String object) {
    return HomeRow.shardIn(rowOf(object, 0));
  }

  private byte[] rowOf(String object, long absentAtIndex) {
    byte[] key = HomeRow.key(object);
    byte[] cached = cache.get(key);
    if (cached != null) {
      return cached;
    }
    return absentAtIndex == 0 ? table.get(key) : table.get(key, null, absentAtIndex);
  }
}
