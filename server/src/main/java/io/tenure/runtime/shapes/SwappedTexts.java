package io.tenure.runtime.shapes;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.tenure.runtime.shapes.Doubt.Remedy;
import io.tenure.runtime.shapes.Shape.Constant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds a text that has passed from one constant of a TypeScript enum to another. A {@link
 * Comparison} sees only the texts, which may all still be there.
 */
final class SwappedTexts {
  private SwappedTexts() {}

  static Optional<Doubt> of(List<Shape> written, List<Shape> read) {
    List<Constant> before = labelledIn(written);
    List<Constant> now = labelledIn(read);
    Set<String> oldLabels = before.stream().map(Constant::label).collect(toSet());
    Set<String> newLabels = now.stream().map(Constant::label).collect(toSet());
    Map<String, Set<String>> heirsByText =
        now.stream().collect(groupingBy(Constant::stored, mapping(Constant::label, toSet())));
    for (Constant old : before) {
      Set<String> heirs = heirsByText.getOrDefault(old.stored(), Set.of());
      boolean isRenamed =
          !newLabels.contains(old.label()) && heirs.stream().noneMatch(oldLabels::contains);
      if (!heirs.isEmpty() && !heirs.contains(old.label()) && !isRenamed) {
        return Optional.of(
            new Doubt(
                "has stored %s as %s, which no longer means that"
                    .formatted(old.label(), old.stored()),
                Remedy.MIGRATION));
      }
    }
    return Optional.empty();
  }

  private static List<Constant> labelledIn(List<Shape> table) {
    return table.stream()
        .filter(Constant.class::isInstance)
        .map(Constant.class::cast)
        .filter(it -> it.label() != null)
        .toList();
  }
}
