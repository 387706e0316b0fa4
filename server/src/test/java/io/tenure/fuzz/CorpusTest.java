package io.tenure.fuzz;

import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.parallel.Isolated;

/** Replays the corpus, without Jazzer, whose agent would slow down every other test in the JVM. */
@Isolated("it replaces System.err")
class CorpusTest {
  @TestFactory
  Stream<DynamicTest> anyInputOfTheCorpus_keepsItsFuzzersProperties() {
    return Arrays.stream(Target.values())
        .flatMap(target -> target.corpus().stream().map(line -> replay(target, line)));
  }

  private static DynamicTest replay(Target target, String line) {
    String name = target.word + ": " + line;
    return dynamicTest(
        name,
        () -> {
          try {
            target.run.accept(Target.bytesOf(line));
          } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(name, e);
          }
        });
  }
}
