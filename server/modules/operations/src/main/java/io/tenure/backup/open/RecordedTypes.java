package io.tenure.backup.open;

import io.tenure.backup.BackupException;
import io.tenure.backup.StateTable;
import io.tenure.code.Registry;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.runtime.shapes.ShapeBytes;
import io.tenure.runtime.shapes.ShapeHistory;
import io.tenure.runtime.shapes.Written;
import io.tenure.wire.RegistryCalls;
import io.tenure.yjs.Yjs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The types of which a backup's registry has a record. A jurisdiction's place has no registry. */
final class RecordedTypes implements Languages {
  private final Map<String, Set<Language>> languages = new HashMap<>();

  RecordedTypes(StateTable states) throws BackupException, IOException {
    historyIn(states).entries().forEach(it -> add(it.type(), it.language()));
    add(Yjs.TYPE, Language.JAVA);
  }

  static ShapeHistory historyIn(StateTable states) throws BackupException, IOException {
    List<Written> entries = new ArrayList<>();
    states
        .object(RegistryCalls.OBJECT)
        .forEachRow(
            row -> {
              if (row.getKey().equals(Registry.SHAPES)) {
                entries.addAll(ShapeBytes.historyIn(row.getValue()).entries());
              }
            });
    return new ShapeHistory(entries);
  }

  private void add(String type, Language language) {
    languages.computeIfAbsent(type, _ -> new HashSet<>()).add(language);
  }

  @Override
  public Optional<Language> of(String type) {
    return Optional.ofNullable(languages.get(type))
        .filter(it -> it.size() == 1)
        .map(it -> it.iterator().next());
  }

  boolean has(String type) {
    return languages.containsKey(type);
  }
}
