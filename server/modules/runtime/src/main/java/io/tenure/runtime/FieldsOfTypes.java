package io.tenure.runtime;

import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.Place.Kind;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.runtime.shapes.ShapeBytes;
import io.tenure.runtime.shapes.TypeFields;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Describes an application's cells, maps and logs, for those who handle state without its code. */
public final class FieldsOfTypes {
  private static final Set<Kind> FIELDS = Set.of(Kind.CELL, Kind.MAP, Kind.LOG);

  private FieldsOfTypes() {}

  public static List<TypeFields> in(Application application) {
    return application.typeNames().stream()
        .map(
            type ->
                application.scripts().stream()
                    .filter(script -> script.types().containsKey(type))
                    .findFirst()
                    .map(script -> ofScript(type, script.manifest()))
                    .orElseGet(() -> ofJava(type, application.places()))
                    .with(migrationsOf(type, application)))
        .toList();
  }

  private static List<TypeFields.Migration> migrationsOf(String type, Application application) {
    HexFormat hex = HexFormat.of();
    return application.migrations().stream()
        .filter(it -> it.type().equals(type))
        .map(
            it ->
                new TypeFields.Migration(
                    hex.formatHex(it.checksum().toByteArray()),
                    hex.formatHex(it.earlierChecksum().toByteArray()),
                    it.isReplacement()))
        .toList();
  }

  private static TypeFields ofJava(String type, List<Place> places) {
    List<TypeFields.Field> fields =
        places.stream()
            .filter(it -> it.type().equals(type) && FIELDS.contains(it.kind()))
            .map(it -> fieldAt(it, Pattern.quote(it.name())))
            .toList();
    return new TypeFields(type, Language.JAVA, fields, /* hasHiddenFields= */ false);
  }

  /** A Yjs room's document lies in fields of the host's. Early bundles describe no fields. */
  private static TypeFields ofScript(String type, JsonNode manifest) {
    boolean hasHiddenFields =
        !manifest.has("places")
            || manifest.path("types").path(type).path("isYjsRoom").asBoolean(false);
    List<TypeFields.Field> fields = new ArrayList<>();
    for (JsonNode list : List.of(manifest.path("places"), manifest.path("looseFields"))) {
      List<Place> places = ShapeBytes.placesIn(list);
      for (int i = 0; i < places.size(); i++) {
        Place place = places.get(i);
        hasHiddenFields |= place.type().equals(type) && place.kind() == Kind.PACKAGE;
        if (place.type().equals(type) && FIELDS.contains(place.kind())) {
          String pattern = list.get(i).path("pattern").asString(Pattern.quote(place.name()));
          fields.add(fieldAt(place, pattern.replace("[^]*", "(?s:.*)")));
        }
      }
    }
    return new TypeFields(type, Language.TYPESCRIPT, fields, hasHiddenFields);
  }

  private static TypeFields.Field fieldAt(Place place, String pattern) {
    return new TypeFields.Field(place.kind(), place.name(), pattern, place.shapes());
  }
}
