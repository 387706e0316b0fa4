package io.tenure.system.releases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.releases.Step.When;
import io.tenure.testkit.Patience;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.zip.GZIPInputStream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * All that is demanded of stored data. A story is a named list of steps on a few objects, which no
 * other story touches.
 */
public record Stories(Map<String, List<Step>> byName) {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  static Stories read(Path gzipped) throws IOException {
    try (var in = new GZIPInputStream(Files.newInputStream(gzipped))) {
      return MAPPER.readValue(in, Stories.class);
    }
  }

  public void write(Path file) {
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(file, this);
  }

  /** The stories of turns that have paid, as they must end once their call has a name. */
  Stories ofDebtorsOnceNamed() {
    Map<String, List<Step>> named = new TreeMap<>(byName);
    named.keySet().removeIf(name -> !name.startsWith("debtor/"));
    named.replaceAll((_, steps) -> steps.stream().map(Step::onceNamed).toList());
    return new Stories(named);
  }

  /** Takes the stories side by side, and fails with the first wrong answer of each. */
  void require(ThreeNodes cluster, boolean isAfterRestart) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var faults =
          byName.keySet().stream()
              .map(
                  name ->
                      CompletableFuture.supplyAsync(
                          () -> faultIn(name, cluster, isAfterRestart), threads))
              .toList();
      assertThat(faults).isNotEmpty();
      assertThat(faults.stream().flatMap(fault -> fault.join().stream()))
          .as("wrong answers%s; see %s", isAfterRestart ? " after a restart" : "", cluster.folder())
          .isEmpty();
    }
  }

  private Optional<String> faultIn(String name, ThreeNodes cluster, boolean isAfterRestart) {
    for (Step step : byName.get(name)) {
      if (step.when() == When.ONCE_NAMED || (step.when() == When.AT_FIRST && isAfterRestart)) {
        continue;
      }
      try {
        if (step.when() == When.SOON && !isAfterRestart) {
          Patience.await("the right answer").until(() -> step.ask(cluster), step::isRight);
        } else {
          Answer actual = step.ask(cluster);
          if (!step.isRight(actual)) {
            throw new AssertionError("got " + actual);
          }
        }
      } catch (RuntimeException | AssertionError e) {
        return Optional.of(
            "%n%s: %s%n  should get %s%n  %s".formatted(name, step.call(), step.answers(), e));
      }
    }
    return Optional.empty();
  }
}
