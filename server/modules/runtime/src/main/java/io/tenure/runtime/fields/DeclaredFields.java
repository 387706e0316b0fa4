package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.Versioned;
import io.tenure.runtime.shapes.Place;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The cells, maps and logs that one object has declared, to be examined outside of any turn. */
public final class DeclaredFields {
  private final Map<ByteString, StoredField<?, ?>> byHeadKey = new LinkedHashMap<>();

  /** Takes a field that {@link Fields} has made, and returns it. */
  public <F extends Versioned<?, ?>> F add(F field) {
    var stored = (StoredField<?, ?>) field;
    byHeadKey.put(stored.headKey, stored);
    return field;
  }

  public List<Place> places(String typeName) {
    return byHeadKey.values().stream().map(field -> field.placeIn(typeName)).toList();
  }

  /** Empty if a turn could read and replace this row's value, or would never look at it. */
  public Optional<String> whyRefused(ByteString key, ByteString value) {
    ByteString headKey = FieldKeys.headOfValueAt(key);
    if (headKey == null) {
      return Optional.empty();
    } else if (byHeadKey.containsKey(headKey)) {
      return byHeadKey.get(headKey).whyRefused(value);
    }
    return FieldKind.ALL.stream()
        .map(kind -> kind.headKeyLike(headKey))
        .filter(byHeadKey::containsKey)
        .findFirst()
        .map(other -> byHeadKey.get(other).describeAsStoredIn(FieldKind.of(headKey)));
  }
}
