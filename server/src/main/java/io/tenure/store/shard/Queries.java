package io.tenure.store.shard;

import io.tenure.store.kv.Table;
import io.tenure.wire.Answer;
import io.tenure.wire.Events;
import io.tenure.wire.Lease;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.Question;
import io.tenure.wire.ReadEvents;
import io.tenure.wire.Roster;
import io.tenure.wire.TenancyRecord;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Answers the questions that need no log entry. The replica may be a deposed leader, so an asker
 * that needs fresh state says how far the log must have been applied.
 */
record Queries(Table table, Ledger ledger, Predicate<TenancyRecord> isSteady) {
  /** Returns false if this replica is too far behind. The reply may come on any thread. */
  boolean answer(Question question, Consumer<Answer.Builder> reply) {
    if (table.appliedIndex() < question.getMinIndex()) {
      return false;
    }
    String object = question.getObject();
    Answer.Builder answer = Answer.newBuilder();
    switch (question.getKindCase()) {
      case LOAD -> load(object, question.getLoad(), page -> reply.accept(answer.setPage(page)));
      case FIND_KEY -> reply.accept(answer.setKey(ledger.keys.find(object, question.getFindKey())));
      case READ_EVENTS -> {
        return events(object, question.getReadEvents(), it -> reply.accept(answer.setEvents(it)));
      }
      case ROSTER -> reply.accept(answer.setRoster(roster()));
      case LIST_NAMES ->
          table.readAside(
              () -> reply.accept(answer.setNames(ledger.names.list(question.getListNames()))));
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
   * it has the page, and nobody else writes while it may use one.
   */
  private void load(String object, Load load, Consumer<Page> reply) {
    Lease lease = ledger.lease(object);
    if (lease.getMovedTo() != 0) {
      reply.accept(Page.newBuilder().setMovedTo(lease.getMovedTo()).build());
    } else if (StateRows.holdsStartOf(lease, load)) {
      reply.accept(StateRows.inLease(lease));
    } else {
      table.readAside(() -> reply.accept(ledger.contents.load(object, lease, load)));
    }
  }

  private boolean events(String object, ReadEvents read, Consumer<Events> reply) {
    Lease lease = ledger.lease(object);
    if (lease.getLastEvent() < read.getUpTo()) {
      return false;
    }
    table.readAside(() -> reply.accept(ledger.contents.events(object, read, lease)));
    return true;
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
