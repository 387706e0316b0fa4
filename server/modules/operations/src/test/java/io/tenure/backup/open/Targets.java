package io.tenure.backup.open;

import io.tenure.backup.DueAlarms;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.shapes.TypeFields;
import java.util.List;
import java.util.Map;

final class Targets {
  private Targets() {}

  /** For a cluster whose one type, "t", has the cell "a" and the map "m". */
  static LineReader.Terms terms() {
    Map<Integer, List<Shape>> anything = Map.of(1, List.of(new Shape.Any()));
    List<TypeFields.Field> fields =
        List.of(
            new TypeFields.Field(Place.Kind.CELL, "a", "a", anything),
            new TypeFields.Field(Place.Kind.MAP, "m", "m", anything));
    var types =
        new TargetTypes(List.of(new TypeFields("t", Place.Language.JAVA, fields, false)), false);
    return new LineReader.Terms(types, DueAlarms.RING, Map.of(), "");
  }
}
