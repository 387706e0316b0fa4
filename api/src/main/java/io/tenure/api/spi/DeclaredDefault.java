package io.tenure.api.spi;

import io.tenure.api.WhenAbsent;
import java.io.StringWriter;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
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
    var json = new StringWriter();
    try (JsonParser in = TEXTS.createParser(field.getAnnotation(WhenAbsent.class).value());
        JsonGenerator out = JsonMapping.VALUES.createGenerator(json)) {
      while (in.nextToken() != null) {
        if (in.currentToken().isNumeric()) {
          // A BigDecimal would lose the sign of -0.0.
          out.writeNumber(in.getString());
        } else {
          out.copyCurrentEvent(in);
        }
      }
    }
    return json.toString();
  }
}
