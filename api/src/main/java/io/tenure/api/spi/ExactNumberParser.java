package io.tenure.api.spi;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.util.JsonParserDelegate;

/**
 * Refuses the numbers that Jackson would change without a word: 200 as a byte, 1e999 or 1e-999 as a
 * double, 16777217 as a float. Where the Java type is open, as in {@code Map<String, Object>}, a
 * fraction that no double prints as becomes a BigDecimal.
 */
public final class ExactNumberParser extends JsonParserDelegate {
  private static final Pattern NEGATIVE_ZERO = Pattern.compile("-0(\\.0+)?([eE].*)?");

  private final boolean mayRoundFractions;
  private final GetterMarks marks;

  /**
   * @param mayRoundFractions whether a float or a double may take the nearest value to a fraction
   *     that has more digits than it can hold
   */
  public ExactNumberParser(JsonParser parser, boolean mayRoundFractions) {
    this(parser, mayRoundFractions, null);
  }

  /** The parser with which a reading begins also carries the marks of its text. */
  public ExactNumberParser(JsonParser parser, boolean mayRoundFractions, GetterMarks marks) {
    super(parser);
    this.mayRoundFractions = mayRoundFractions;
    this.marks = marks;
  }

  /** Null if the text is not known. */
  GetterMarks marks() {
    return marks;
  }

  /** Applies the rules of {@code original} to tokens that were copied from it. */
  static JsonParser like(JsonParser original, JsonParser copy) {
    return original instanceof ExactNumberParser exact
        ? new ExactNumberParser(copy, exact.mayRoundFractions)
        : copy;
  }

  @Override
  public byte getByteValue() {
    int value = getIntValue();
    if (value != (byte) value) {
      throw doesNotFit(Byte.class);
    }
    return (byte) value;
  }

  @Override
  public int getIntValue() {
    if (hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      throw doesNotFit(Integer.class);
    }
    return super.getIntValue();
  }

  @Override
  public float getFloatValue() {
    float value = Float.parseFloat(getString());
    if (!fits(value, Float.toString(value))) {
      throw doesNotFit(Float.class);
    }
    return value;
  }

  @Override
  public double getDoubleValue() {
    double value = Double.parseDouble(getString());
    if (!fits(value, Double.toString(value))) {
      throw doesNotFit(Double.class);
    }
    return value;
  }

  @Override
  public NumberTypeFP getNumberTypeFP() {
    return needsDecimal() ? NumberTypeFP.BIG_DECIMAL : super.getNumberTypeFP();
  }

  @Override
  public Number getNumberValue() {
    return needsDecimal() ? getDecimalValue() : super.getNumberValue();
  }

  /**
   * Jackson asks this before it puts a fraction into a tree as a BigDecimal, and takes a double if
   * the answer is yes. A BigDecimal can no more hold -0.0 than it can NaN.
   */
  @Override
  public boolean isNaN() {
    return super.isNaN()
        || (hasToken(JsonToken.VALUE_NUMBER_FLOAT) && NEGATIVE_ZERO.matcher(getString()).matches());
  }

  private boolean needsDecimal() {
    if (!hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      return false;
    }
    double value = Double.parseDouble(getString());
    return !isSameNumber(value, Double.toString(value));
  }

  private boolean fits(double value, String printed) {
    boolean mayRound = mayRoundFractions && hasToken(JsonToken.VALUE_NUMBER_FLOAT);
    return (mayRound && value != 0 && Double.isFinite(value)) || isSameNumber(value, printed);
  }

  /** Whether the token is this value, either exactly or in the shortest form that identifies it. */
  private boolean isSameNumber(double value, String printed) {
    try {
      var given = new BigDecimal(getString());
      return given.compareTo(new BigDecimal(printed)) == 0
          || given.compareTo(new BigDecimal(value)) == 0;
    } catch (NumberFormatException _) {
      // The value is infinite, or the exponent is beyond even BigDecimal.
      return false;
    }
  }

  private InputCoercionException doesNotFit(Class<?> type) {
    return new InputCoercionException(
        this, "the number does not fit a " + type.getSimpleName(), currentToken(), type);
  }
}
