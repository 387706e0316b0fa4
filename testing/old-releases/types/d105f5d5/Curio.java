package stored;

import io.tenure.api.*;
import java.math.*;
import java.time.*;
import java.util.*;

/** The values that JSON cannot hold. They are read as text, which no release spells differently. */
public final class Curio extends DurableObject {
  sealed interface Shape {}

  record Circle(double radius) implements Shape {}

  record Square(int side, Optional<String> note) implements Shape {}

  static class Base {
    private long serial = 7;
  }

  static final class Plain extends Base {
    String text = "default";
    int zero = 5;
    String absent = "default";
    Object any;
    byte[] bytes = {};

    @Override
    public String toString() {
      return Arrays.asList(((Base) this).serial, text, zero, absent, any, any.getClass(), Arrays.toString(bytes)).toString();
    }
  }

  record Cabinet(List<Shape> shapes, TreeMap<Integer, Set<String>> sorted, BigDecimal price, BigInteger huge,
      Instant instant, ZonedDateTime zoned, Duration duration, UUID id, Plain plain) {}

  private final Cell<Cabinet> cabinet = cell("cabinet", Cabinet.class);
  private final DurableMap<Shape> cleared = map("cleared", Shape.class);

  public void fill() {
    cleared.clear();
    cleared.put("after " + emit("filled"), new Circle(1));
    var plain = new Plain();
    ((Base) plain).serial = Long.MIN_VALUE;
    plain.text = "é😀";
    plain.zero = 0;
    plain.absent = null;
    plain.any = 3L;
    plain.bytes = new byte[] {0, -1, 2};
    cabinet.set(new Cabinet(
        List.of(new Circle(Double.NaN), new Circle(-0.0), new Square(0, Optional.empty()), new Square(2, Optional.of("note"))),
        new TreeMap<>(Map.of(2, new LinkedHashSet<>(List.of("z", "a")), 1, Set.of())),
        new BigDecimal("19.900"), BigInteger.TWO.pow(100), Instant.ofEpochSecond(1, 2),
        ZonedDateTime.parse("2020-02-29T12:00+01:00[Europe/Paris]"), Duration.ofMillis(1500), new UUID(1, 2), plain));
  }

  public void rewrite() {
    cabinet.set(cabinet.get());
  }

  public void delete() {
    deleteObject();
  }

  @ReadOnly
  public String describe() {
    return cabinet.get() + " " + cleared.all();
  }
}
