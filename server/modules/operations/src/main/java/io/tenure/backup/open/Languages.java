package io.tenure.backup.open;

import io.tenure.runtime.shapes.Place.Language;
import java.util.Optional;

/** The same stored text may mean one thing in Java, and another in TypeScript. */
@FunctionalInterface
interface Languages {
  /** Empty if it is not certain. */
  Optional<Language> of(String type);
}
