package io.tenure.store.directory;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.kv.Glimpse;
import io.tenure.wire.Address;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers lookups. Those that memory cannot answer go to another thread, so that one which waits
 * for the disk holds up no entry and few other lookups. If they arrive together they share a task,
 * and so one wake-up.
 */
final class Lookups {
  private static final int MOST_PER_TASK = 32;

  private record Lookup(Address asker, Question question) {}

  private final Machine.Parts parts;
  private final Leadership leadership;
  private final List<Lookup> gathered = new ArrayList<>();

  Lookups(Machine.Parts parts, Leadership leadership) {
    this.parts = parts;
    this.leadership = leadership;
  }

  void add(Address asker, Question question) {
    Glimpse row = parts.table().glimpse(HomeRow.key(question.getObject()));
    if (row.isKnown()) {
      leadership.answer(asker, question.getId(), HomeRow.answerFrom(row.value()));
      return;
    }
    gathered.add(new Lookup(asker, question));
    if (gathered.size() == MOST_PER_TASK) {
      start();
    } else if (gathered.size() == 1) {
      parts.loop().execute(this::start);
    }
  }

  private void start() {
    if (!gathered.isEmpty()) {
      List<Lookup> task = List.copyOf(gathered);
      gathered.clear();
      parts.table().readAside(() -> task.forEach(this::answer));
    }
  }

  private void answer(Lookup lookup) {
    byte[] row = parts.table().get(HomeRow.key(lookup.question().getObject()));
    leadership.answer(lookup.asker(), lookup.question().getId(), HomeRow.answerFrom(row));
  }
}
