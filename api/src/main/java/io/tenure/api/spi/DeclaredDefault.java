package io.tenure.api.spi;

import io.tenure.api.WhenAbsent;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.ObjectReader;

/** Reads the {@link WhenAbsent} of a field that has one. */
public final class DeclaredDefault {
  private static final ObjectReader TEXTS =
      JsonMapping.VALUES.reader().with(JsonReadFeature.ALLOW_SINGLE_QUOTES);

  private DeclaredDefault() {}

  /**
   * A new value, as the field holds it.
   *
   * @param type the field's, with the type arguments that its class has been given
   * @throws JacksonException or {@link IllegalArgumentException} if it does not fit the field
   */
  public static Object valueOf(Field field, Type type) {
    String json = jsonOf(field);
    return KotlinValueClass.unboxedIn(field)
        .filter(_ -> !json.equals("null"))
        .map(valueClass -> valueClass.readInside(json))
        .orElseGet(() -> WholeReading.read(json, type, /* mayRoundFractions= */ true));
  }

  static String jsonOf(Field field) {
    return TEXTS.readTree(field.getAnnotation(WhenAbsent.class).value()).toString();
  }
}
