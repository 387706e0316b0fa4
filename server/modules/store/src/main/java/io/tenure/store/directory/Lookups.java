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
  private final HomeCache cache;
  private final List<Lookup> gathered = new ArrayList<>();

  Lookups(Machine.Parts parts, Leadership leadership, HomeCache cache) {
    this.cache = cache;
    this.parts = parts;
    this.leadership = leadership;
  }

  void add(Address asker, Question question) {
    byte[] key = HomeRow.key(question.getObject());
    byte[] row = cache.get(key);
    if (row == null) {
      Glimpse stored = parts.table().glimpse(key);
      if (!stored.isKnown()) {
        putAside(asker, question);
        return;
      }
      row = stored.value();
      if (row != null) {
        cache.put(key, row);
      }
    }
    leadership.answer(asker, question.getId(), HomeRow.answerFrom(row));
  }

  private void putAside(Address asker, Question question) {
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
