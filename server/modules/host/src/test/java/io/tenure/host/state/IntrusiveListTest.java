package io.tenure.host.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IntrusiveListTest {
  private static final class Person extends IntrusiveList.Member<Person> {}

  @Test
  void underRandomMoves_twoLinesMatchTwoOrderedSets() {
    var random = new SplittableRandom(1);
    List<Person> people = Stream.generate(Person::new).limit(6).toList();
    var lines = List.of(new IntrusiveList<Person>(), new IntrusiveList<Person>());
    var models = List.of(new LinkedHashSet<Person>(), new LinkedHashSet<Person>());
    for (int step = 0; step < 2000; step++) {
      Person person = people.get(random.nextInt(people.size()));
      int which = random.nextInt(2);
      if (random.nextInt(3) > 0) {
        lines.get(which).take(person);
        models.get(which).add(person);
        models.get(1 - which).remove(person);
      } else if (random.nextBoolean() || models.get(which).isEmpty()) {
        person.leaveLine();
        models.forEach(model -> model.remove(person));
      } else {
        assertThat(lines.get(which).removeFirst()).isSameAs(models.get(which).removeFirst());
      }
      assertThat(lines.get(which).toList())
          .containsExactlyElementsOf(models.get(which))
          .hasSize(lines.get(which).size());
    }
  }
}
