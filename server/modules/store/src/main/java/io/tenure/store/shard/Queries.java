package io.tenure.store.shard;

import io.tenure.group.Scans;
import io.tenure.kv.Table;
import io.tenure.loop.Loop;
import io.tenure.store.shard.alarms.WakingTypes;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.legacy.OldKeyRows;
import io.tenure.store.shard.moves.Moves;
import io.tenure.store.shard.state.PageReader;
import io.tenure.store.shard.state.StateRows;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.FoundKey;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.ListNames;
import io.tenure.wire.Load;
import io.tenure.wire.Names;
import io.tenure.wire.Page;
import io.tenure.wire.Question;
import io.tenure.wire.ReadEvents;
import io.tenure.wire.Roster;
import io.tenure.wire.StateKeys;
import io.tenure.wire.StoredEvents;
import io.tenure.wire.TenancyRecord;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Answers the questions that need no log entry. The replica may be a deposed leader, so an asker
 * either says how far the log must have been applied, or waits until the leader is confirmed.
 */
record Queries(
    Table table,
    Ledger ledger,
    Moves moves,
    Scans scans,
    Loop loop,
    Predicate<TenancyRecord> isSteady,
    OldKeyRows oldKeys) {
  Queries(
      Table table,
      Ledger ledger,
      Moves moves,
      Scans scans,
      Loop loop,
      Predicate<TenancyRecord> isSteady) {
    this(table, ledger, moves, scans, loop, isSteady, new OldKeyRows(table, loop));
  }

  /**
   * Whether the answer must wait for a log entry that proves who leads. A roster carries its own
   * index, and whoever asks for events names the last one that it knows of.
   */
  static boolean needsConfirmedLeader(Question question) {
    return question.getMinIndex() == 0 && !question.hasRoster() && !question.hasReadEvents();
  }

  /** Returns false if this replica is too far behind. The reply may come on any thread. */
  boolean answer(Address asker, Question question, Consumer<Answer.Builder> reply) {
    if (table.appliedIndex() < question.getMinIndex()) {
      return false;
    }
    String object = question.getObject();
    Answer.Builder answer = Answer.newBuilder();
    switch (question.getKindCase()) {
      case LOAD -> load(asker, question, reply);
      case FIND_KEY -> findKey(asker, question, it -> reply.accept(answer.setKey(it)));
      case SURVEY_KEYS, FIND_SAME_CALL -> oldKeys.answer(question, reply);
      case READ_EVENTS -> {
        return events(asker, question, it -> reply.accept(answer.setEvents(it)));
      }
      case ROSTER -> reply.accept(answer.setRoster(roster()));
      case LIST_NAMES ->
          list(
              asker,
              question,
              it -> reply.accept(answer.setNames(it).setShareTable(ledger.shares.table())));
      case DESCRIBE ->
          reply.accept(
              answer.setDescription(
                  ledger.describe(object).setKeyClockMillis(ledger.keys.clock().getNowMillis())));
      default -> {
        return false;
      }
    }
    return true;
  }

  /**
   * The rows may be newer than the lease. That does no harm: the holder keeps its own writes until
   * it has the page, and nobody else writes while it may use one. An operator holds no lease,
   * though, so the object may leave and have its rows erased before they are read.
   */
  private void load(Address asker, Question question, Consumer<Answer.Builder> reply) {
    String object = question.getObject();
    Load load = question.getLoad();
    Lease lease = ledger.lease(object);
    var pages = new PageReader(ledger.contents, new StateRows(table));
    long prepared = question.getMinIndex() == 0 ? lease.getPreparedSequence() : 0;
    Consumer<Page> send =
        page -> {
          Page sent = prepared == 0 ? page : page.toBuilder().setPreparedSequence(prepared).build();
          reply.accept(Answer.newBuilder().setPage(sent));
        };
    if (load.getOfSecondCopy() && !lease.getIsSecondCopy()) {
      send.accept(Page.newBuilder().setTo(StateKeys.END).build());
    } else if (lease.getMovedTo() != 0 && !load.getOfSecondCopy()) {
      send.accept(Page.newBuilder().setMovedTo(lease.getMovedTo()).build());
    } else if (StateRows.holdsStartOf(lease, load)) {
      send.accept(StateRows.inLease(lease));
    } else if (question.getMinIndex() > 0) {
      scans.read(asker, question, () -> pages.read(object, lease, load), send);
    } else {
      Consumer<Page> sendUnlessMoved =
          page -> {
            Lease now = ledger.lease(object);
            if (now.getMoves() == lease.getMoves() && now.getMovedTo() == lease.getMovedTo()) {
              send.accept(page);
            } else {
              load(asker, question, reply);
            }
          };
      scans.read(asker, question, () -> pages.read(object, lease, load), onLoop(sendUnlessMoved));
    }
  }

  /** Whatever is read aside, the answer is made on the loop, from one commit. */
  private void findKey(Address asker, Question question, Consumer<FoundKey> reply) {
    String object = question.getObject();
    String key = question.getFindKey();
    if (Keys.timeOf(key) != Keys.NO_TIME) {
      reply.accept(ledger.keys.find(object, key));
      return;
    }
    Optional<Runnable> reads = ledger.keys.readsBeforeFinding(object, key);
    if (reads.isEmpty()) {
      reply.accept(FoundKey.getDefaultInstance());
      return;
    } else if (ledger.keys.hasMarkInMemory(object, key)) {
      reply.accept(ledger.keys.find(object, key));
      return;
    }
    scans.read(
        asker,
        question,
        () -> {
          reads.get().run();
          return key;
        },
        onLoop(fetched -> reply.accept(ledger.keys.find(object, fetched))));
  }

  private void list(Address asker, Question question, Consumer<Names.Builder> reply) {
    ListNames request = question.getListNames();
    scans.readInSlices(
        asker,
        question,
        request.getWakesSoon()
            ? new WakingTypes(ledger.alarms, request, loop.wallMillis())
            : ledger.names.list(request, ledger.transfers.hiddenFromScan()),
        onLoop(page -> reply.accept(moves.departures.addTo(page, request))));
  }

  private boolean events(Address asker, Question question, Consumer<StoredEvents> reply) {
    String object = question.getObject();
    ReadEvents read = question.getReadEvents();
    Lease lease = ledger.lease(object);
    // An arriving object's lease comes before its rows, and those come in no order of time.
    if (lease.getLastEvent() < read.getUpTo() || lease.getIncomingPieces() > 0) {
      return false;
    }
    scans.read(asker, question, () -> readEvents(object, read, lease), reply);
    return true;
  }

  /**
   * Rows under a forwarding record are those of a second copy, or of an arrival that has begun
   * since. The same goes if the object has left during the read. The edge then asks again.
   */
  private StoredEvents readEvents(String object, ReadEvents read, Lease lease) {
    StoredEvents page = ledger.contents.events(object, read, lease);
    Lease now = ledger.leases.readPastTheCache(object);
    boolean hasStayed =
        lease.getMovedTo() == 0 && now.getMovedTo() == 0 && now.getMoves() == lease.getMoves();
    return hasStayed ? page : StoredEvents.newBuilder().setFirst(read.getAfter() + 1).build();
  }

  private <T> Consumer<T> onLoop(Consumer<T> then) {
    return result -> loop.execute(() -> then.accept(result));
  }

  Roster.Builder roster() {
    Roster.Builder roster =
        Roster.newBuilder().setIndex(table.appliedIndex()).setLastTenancy(ledger.tenancies.last());
    ledger.tenancies.alive().forEach(tenancy -> roster.addAlive(tenancy.getId()));
    ledger.tenancies.alive().stream()
        .filter(isSteady)
        .forEach(it -> roster.addSteadyHosts(it.getHost()));
    return roster;
  }
}
