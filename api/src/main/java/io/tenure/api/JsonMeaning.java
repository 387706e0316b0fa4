package io.tenure.api;

import io.tenure.api.spi.JsonMapping;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Locale;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Turns JSON text into Java values that are equal exactly if the texts mean the same. */
final class JsonMeaning {
  private JsonMeaning() {}

  static Object of(String text) {
    try (JsonParser in = JsonMapping.VALUES.createParser(text)) {
      in.nextToken();
      return read(in);
    }
  }

  private static Object read(JsonParser in) {
    return switch (in.currentToken()) {
      case START_OBJECT -> {
        var members = new HashMap<String, Object>();
        for (String name = in.nextName(); name != null; name = in.nextName()) {
          in.nextToken();
          members.put(name, read(in));
        }
        yield members;
      }
      case START_ARRAY -> {
        var elements = new ArrayList<>();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          elements.add(read(in));
        }
        yield elements;
      }
      case VALUE_STRING -> in.getString();
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> Decimal.of(in.getString());
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      default -> null;
    };
  }

  /** A number without trailing zeros. BigDecimal would do, but JSON's exponents have no limit. */
  private record Decimal(BigInteger digits, BigInteger exponent) {
    static Decimal of(String number) {
      String[] parts = number.toLowerCase(Locale.ROOT).split("e", 2);
      String digits = parts[0].replace(".", "");
      int point = parts[0].contains(".") ? parts[0].indexOf('.') : digits.length();
      int end = digits.length();
      while (end > 0 && digits.charAt(end - 1) == '0') {
        end--;
      }
      if (end == 0 || digits.charAt(end - 1) == '-') {
        return new Decimal(BigInteger.ZERO, BigInteger.ZERO);
      }
      BigInteger exponent = parts.length == 2 ? new BigInteger(parts[1]) : BigInteger.ZERO;
      return new Decimal(
          new BigInteger(digits.substring(0, end)), exponent.add(BigInteger.valueOf(point - end)));
    }
  }
}
