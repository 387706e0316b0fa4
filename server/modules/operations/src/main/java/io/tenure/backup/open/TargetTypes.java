package io.tenure.backup.open;

import static io.tenure.backup.open.LineReader.require;
import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import io.tenure.admin.RestoreClient;
import io.tenure.backup.BackupException;
import io.tenure.runtime.Limits;
import io.tenure.runtime.json.ImportedField;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.ShapeBytes;
import io.tenure.runtime.shapes.TypeFields;
import io.tenure.runtime.shapes.TypeFields.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The types that run in the cluster into which an import goes. It says where a value belongs. */
public final class TargetTypes {
  private static final int MOST_KEPT = 10_000;
  private static final int MOST_NAMED = 20;

  private record Key(String type, Place.Kind kind, String name, boolean isExported) {}

  /** During a rollout a type has two descriptions. */
  private final Map<String, List<TypeFields>> types;

  private final boolean keepsUnknownFields;
  private final Map<Key, ImportedField> found = new HashMap<>();
  private final SortedSet<String> unknownFields = new TreeSet<>();

  TargetTypes(List<TypeFields> types, boolean keepsUnknownFields) {
    this.types = types.stream().collect(groupingBy(TypeFields::type));
    this.keepsUnknownFields = keepsUnknownFields;
  }

  public static List<TypeFields> runningIn(RestoreClient cluster)
      throws BackupException, InterruptedException {
    try {
      String answer = cluster.send("GET", "import", new byte[0]);
      return ShapeBytes.typesIn(
          ByteString.copyFrom(
              JsonMapper.shared().readTree(answer).required("types").binaryValue()));
    } catch (RestoreClient.Failed | JacksonException | IllegalArgumentException e) {
      throw new BackupException(
          "cannot learn the cluster's types, for which all its nodes must run this release: "
              + e.getMessage());
    }
  }

  /** Some of those that have been taken although no code declares them, as "type.field". */
  SortedSet<String> unknownFields() {
    return unknownFields;
  }

  /**
   * Throws an {@link IllegalArgumentException} if the name may be a mistake.
   *
   * @param isExported whether an export wrote the line. It may have a field that code once had
   */
  ImportedField fieldOf(String type, Place.Kind kind, String name, boolean isExported) {
    if (found.size() > MOST_KEPT) {
      found.clear();
    }
    return found.computeIfAbsent(new Key(type, kind, name, isExported), this::find);
  }

  private ImportedField find(Key wanted) {
    List<TypeFields> descriptions = types.get(wanted.type());
    require(descriptions != null, "there is no such type. Deploy its code first");
    Place.Language language = descriptions.getFirst().language();
    require(
        descriptions.getLast().language() == language,
        "its type is changing its language. Finish that rollout first");
    List<Field> all = descriptions.stream().flatMap(it -> it.fields().stream()).toList();
    List<Field> matching =
        all.stream()
            .filter(it -> it.kind() == wanted.kind() && wanted.name().matches(it.pattern()))
            .toList();
    // A computed name, which matches much, is not the one that another declaration spells out.
    List<Field> named = matching.stream().filter(it -> it.name().equals(wanted.name())).toList();
    if (matching.isEmpty()) {
      admitUnknown(wanted, all, descriptions.stream().anyMatch(TypeFields::hasHiddenFields));
    }
    return new ImportedField(
        language,
        wanted.kind(),
        (named.isEmpty() ? matching : named).stream().map(Field::shapes).distinct().toList());
  }

  private void admitUnknown(Key wanted, List<Field> declared, boolean mayBeHidden) {
    boolean resemblesOne =
        declared.stream().anyMatch(it -> lettersOf(it.name()).equals(lettersOf(wanted.name())));
    require(
        keepsUnknownFields || ((wanted.isExported() || mayBeHidden) && !resemblesOne),
        "its type has no %s, but %s. Correct it, or give --keep-unknown-fields"
            .formatted(
                titleOf(wanted.kind(), wanted.name()),
                Limits.shorten(
                    declared.stream()
                        .map(it -> titleOf(it.kind(), it.name()))
                        .distinct()
                        .toList()
                        .toString())));
    if (!mayBeHidden && unknownFields.size() < MOST_NAMED) {
      unknownFields.add(wanted.type() + "." + wanted.name());
    }
  }

  static String titleOf(Place.Kind kind, String name) {
    return "%s '%s'".formatted(kind.name().toLowerCase(Locale.ROOT), Limits.shorten(name));
  }

  private static String lettersOf(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
  }
}
