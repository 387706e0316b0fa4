package io.tenure.storage;

import io.tenure.kv.Table;
import io.tenure.wire.Answer;
import io.tenure.wire.Question;
import io.tenure.wire.ReadEvents;
import io.tenure.wire.Roster;
import java.util.Optional;

/**
 * Answers the questions that need no log entry. The replica may be a deposed leader, so an asker
 * that needs fresh state says how far the log must have been applied.
 */
record Queries(Table table, Ledger ledger) {
  /** Returns nothing if this replica is too far behind. */
  Optional<Answer.Builder> answer(Question question) {
    if (table.appliedIndex() < question.getMinIndex()) {
      return Optional.empty();
    }
    String object = question.getObject();
    Answer.Builder answer = Answer.newBuilder();
    return switch (question.getKindCase()) {
      case LOAD -> Optional.of(answer.setPage(ledger.load(object, question.getLoad())));
      case FIND_KEY -> Optional.of(answer.setKey(ledger.keys.find(object, question.getFindKey())));
      case READ_EVENTS -> events(object, question.getReadEvents());
      case ROSTER -> Optional.of(answer.setRoster(roster()));
      case DESCRIBE ->
          Optional.of(
              answer.setDescription(
                  ledger.describe(object).setKeyClockMillis(ledger.keys.clock().getNowMillis())));
      default -> Optional.empty();
    };
  }

  private Optional<Answer.Builder> events(String object, ReadEvents read) {
    long lastEvent = ledger.lastEvent(object);
    if (lastEvent < read.getUpTo()) {
      return Optional.empty();
    }
    return Optional.of(
        Answer.newBuilder()
            .setEvents(ledger.contents.events(object, read.getAfter(), read.getUpTo(), lastEvent)));
  }

  private Roster.Builder roster() {
    Roster.Builder roster =
        Roster.newBuilder().setIndex(table.appliedIndex()).setLastTenancy(ledger.tenancies.last());
    ledger.tenancies.alive().forEach(tenancy -> roster.addAlive(tenancy.getId()));
    return roster;
  }
}
