package io.tenure.runtime.values;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Shows a stored value as text that looks like JSON. It needs none of the application's classes and
 * runs none of its code, because every stored value names its own members.
 */
public final class ValuePrinter {
  static final int LONGEST_TEXT = 2_000;

  /** These read better as themselves than as what they are stored as. */
  private static final List<Class<?>> SHOWN_RESTORED =
      List.of(
          TemporalAccessor.class,
          TemporalAmount.class,
          UUID.class,
          BigInteger.class,
          BigDecimal.class);

  /** Turning a huge number into digits takes long, so only small values are restored. */
  private static final int LARGEST_RESTORED_BYTES = 128;

  private final byte[] bytes;
  private final ByteSource in;
  private final StringBuilder text = new StringBuilder();

  private ValuePrinter(byte[] bytes) {
    this.bytes = bytes;
    this.in = new ByteSource(bytes);
  }

  /** Stops after {@value #LONGEST_TEXT} characters, which also bounds the depth of recursion. */
  public static String print(ByteString stored) {
    ByteString json = ValueCodec.jsonIn(stored);
    if (json != null) {
      return shortened(json.toStringUtf8());
    }
    var printer = new ValuePrinter(stored.toByteArray());
    printer.in.readFixed(2);
    printer.printValue();
    return shortened(printer.text.toString());
  }

  public static String shortened(String text) {
    return text.length() <= LONGEST_TEXT ? text : text.substring(0, LONGEST_TEXT) + "…";
  }

  private boolean isFull() {
    return text.length() > LONGEST_TEXT;
  }

  private void printValue() {
    if (isFull()) {
      return;
    }
    int tag = in.readByte() & ~Tag.REFERENCED;
    switch (tag) {
      case Tag.NULL -> text.append("null");
      case Tag.STRUCT -> printEach("{", "}", this::printMember);
      case Tag.ARRAY -> printEach("[", "]", this::printValue);
      case Tag.CONTAINER -> printContainer();
      case Tag.CONVERTED -> printConverted();
      case Tag.ENUM -> quote(in.readText());
      case Tag.BYTES -> text.append("0x").append(HexFormat.of().formatHex(in.readBytes()));
      case Tag.SUBTYPE -> {
        text.append(in.readText()).append(' ');
        printValue();
      }
      case Tag.REFERENCE -> {
        in.readCount();
        text.append("(the same object as before)");
      }
      case Tag.STRING, Tag.UTF16_STRING, Tag.CHAR -> quote(Scalars.read(tag, in).toString());
      default -> text.append(Scalars.read(tag, in));
    }
  }

  private void printMember() {
    quote(in.readText());
    text.append(": ");
    printValue();
  }

  private void printContainer() {
    Container container = Container.withId(in.readByte());
    if (container.hasComparator) {
      int length = text.length();
      printValue();
      if (isFull()) {
        return;
      }
      text.setLength(length);
    }
    if (container.holdsPairs) {
      printEach("{", "}", this::printPair);
    } else {
      printEach("[", "]", this::printValue);
    }
  }

  private void printPair() {
    printValue();
    text.append(": ");
    printValue();
  }

  private void printConverted() {
    int start = in.position() - 1;
    int length = text.length();
    Class<?> type = Conversions.withId(in.readByte()).type();
    if (type == Json.class) {
      text.append(Scalars.read(in.readByte(), in));
      return;
    }
    text.append(type.getSimpleName()).append('(');
    printValue();
    text.append(')');
    if (!isFull()
        && in.position() - start <= LARGEST_RESTORED_BYTES
        && SHOWN_RESTORED.stream().anyMatch(shown -> shown.isAssignableFrom(type))) {
      var again = new ByteSource(Arrays.copyOfRange(bytes, start, in.position()));
      Object restored = new ValueReader(again).read(new DeclaredTypes(null).of(Object.class));
      text.setLength(length);
      quote(restored.toString());
    }
  }

  private void printEach(String opening, String closing, Runnable printOne) {
    int count = in.readCount();
    text.append(opening);
    for (int i = 0; i < count && !isFull(); i++) {
      text.append(i == 0 ? "" : ", ");
      printOne.run();
    }
    text.append(closing);
  }

  private void quote(String string) {
    text.append('"');
    JsonStringEncoder.getInstance().quoteAsString(shortened(string), text);
    text.append('"');
  }
}
