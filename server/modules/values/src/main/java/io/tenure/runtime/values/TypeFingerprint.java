package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.UUID;

/**
 * A hash of all that a declared type says about its values: classes, members, constants and
 * variants, at any depth. Two jars whose types have one fingerprint know the same of those, so
 * neither writes anything that the other would not understand. It runs none of the user's code.
 */
final class TypeFingerprint {
  /** A generic class may mention itself with ever longer type arguments. */
  private static final int MAX_TYPES = 200;

  /**
   * Sets these fingerprints apart from those that version d105f5d5 recorded. It also recorded one
   * for a map that had older entries, so its fingerprints prove nothing.
   */
  private static final String SALT = "2";

  private final Map<DeclaredType, Integer> numbers = new HashMap<>();
  private final Queue<DeclaredType> undescribed = new ArrayDeque<>();
  private final StringBuilder text = new StringBuilder(SALT);

  private TypeFingerprint() {}

  /** Empty if the type leads to too many others. */
  static OptionalLong of(DeclaredType root) {
    var walk = new TypeFingerprint();
    walk.mention("", root);
    while (!walk.undescribed.isEmpty()) {
      if (walk.numbers.size() > MAX_TYPES) {
        return OptionalLong.empty();
      }
      walk.describe(walk.undescribed.remove());
    }
    UUID hash = UUID.nameUUIDFromBytes(walk.text.toString().getBytes(UTF_8));
    return OptionalLong.of(hash.getLeastSignificantBits());
  }

  private void describe(DeclaredType type) {
    boolean isOfJdk = ClassLayout.isOfJdk(type.boxed);
    // A class of the user's may be renamed or moved, so only its contents count.
    text.append('\n').append(isOfJdk ? type.generic.getRawClass().getName() : "");
    switch (type.layout()) {
      case Struct struct -> {
        DeclaredType[] members = type.members(struct);
        for (int i = 0; i < members.length; i++) {
          mention(struct.members[i].name, members[i]);
          text.append(Objects.requireNonNullElse(struct.members[i].meaning, ""));
        }
      }
      case ClassLayout.Constants(Class<?> enumClass) ->
          Arrays.stream(enumClass.getDeclaredFields())
              .filter(Field::isEnumConstant)
              .map(field -> " " + field.getName())
              .sorted()
              .forEach(text::append);
      case null, default -> {
        mention("0", type.element(0));
        mention("1", type.element(1));
      }
    }
    if (!isOfJdk) {
      type.variants()
          .filter(variant -> variant != type.boxed)
          .sorted(Comparator.comparing(Class::getSimpleName))
          .forEach(variant -> mention(variant.getSimpleName(), type.narrowedTo(variant)));
    }
  }

  private void mention(String name, DeclaredType type) {
    if (numbers.putIfAbsent(type, numbers.size()) == null) {
      undescribed.add(type);
    }
    text.append(' ').append(name).append(':').append(numbers.get(type));
  }
}
