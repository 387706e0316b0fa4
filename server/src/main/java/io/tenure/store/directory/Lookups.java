package io.tenure.store.directory;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Answers lookups off the group's loop, so that one which waits for the disk holds up no entry and
 * few other lookups. Those that arrive together share a task, and so one wake-up.
 */
final class Lookups {
  private static final int MOST_PER_TASK = 32;

  private record Lookup(Address asker, Question question) {}

  private final Machine.Parts parts;
  private final Leadership leadership;
  private final Function<String, Answer.Builder> homes;
  private final List<Lookup> gathered = new ArrayList<>();

  Lookups(Machine.Parts parts, Leadership leadership, Function<String, Answer.Builder> homes) {
    this.parts = parts;
    this.leadership = leadership;
    this.homes = homes;
  }

  void add(Address asker, Question question) {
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
    Answer.Builder home = homes.apply(lookup.question().getObject());
    leadership.answer(lookup.asker(), lookup.question().getId(), home);
  }
}
