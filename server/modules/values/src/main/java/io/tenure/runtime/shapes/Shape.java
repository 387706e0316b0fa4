package io.tenure.runtime.shapes;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * What a declared type says about its stored values. Types can be recursive, so shapes stand in a
 * table and refer to each other by their positions there. The first is that of the whole value.
 *
 * <p>The JSON of these records is a stored format, and the TypeScript build writes it too.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Shape.Any.class, name = "any"),
  @JsonSubTypes.Type(value = Shape.Scalar.class, name = "scalar"),
  @JsonSubTypes.Type(value = Shape.Constant.class, name = "constant"),
  @JsonSubTypes.Type(value = Shape.Union.class, name = "union"),
  @JsonSubTypes.Type(value = Shape.Variants.class, name = "variants"),
  @JsonSubTypes.Type(value = Shape.Container.class, name = "container"),
  @JsonSubTypes.Type(value = Shape.Struct.class, name = "struct")
})
public sealed interface Shape {
  /** Any value, as in {@code Object} or {@code unknown}. The value itself says what it is. */
  record Any() implements Shape {}

  /**
   * A value without parts. Types whose values mean the same, such as {@code int} and {@code long},
   * have one name. Those that differ only in meaning, such as {@code long} and Kotlin's {@code
   * Duration}, do not.
   */
  record Scalar(String name) implements Shape {}

  /**
   * One value of a scalar: a literal, or a constant of an enum. An enum is a {@link Union} of them.
   *
   * @param stored the text of what is stored
   * @param name what the code calls it. That differs if an enum is stored as numbers
   * @param label its name in a TypeScript enum of texts, which is not stored. Null for others
   */
  record Constant(
      String scalar,
      String stored,
      String name,
      @JsonInclude(JsonInclude.Include.NON_NULL) String label)
      implements Shape {}

  /** A value of any of these shapes, with nothing stored that says which. */
  record Union(List<Integer> options) implements Shape {}

  /** A value that is stored with the name of its variant or subclass. */
  record Variants(Map<String, Integer> byName) implements Shape {}

  /**
   * A list, a map or the like. Containers that can be read as each other have one name.
   *
   * @param parts the shapes of its elements, of its keys and values, or of a tuple's positions. The
   *     last stands for all further positions
   * @param required the least number of elements, which is 0 except for a tuple
   */
  record Container(String name, List<Integer> parts, int required) implements Shape {
    public Container(String name, List<Integer> parts) {
      this(name, parts, 0);
    }

    int partAt(int position) {
      return parts.get(Math.min(position, parts.size() - 1));
    }
  }

  /**
   * A value with named members.
   *
   * @param others the shape of all further members, if it has an index signature
   */
  record Struct(Map<String, Member> members, OptionalInt others) implements Shape {
    /** The shape with which it reads a member of this name, if any. */
    public OptionalInt shapeOf(String name) {
      Member member = members.get(name);
      return member == null ? others : OptionalInt.of(member.shape());
    }
  }

  /**
   * One member of a {@link Struct}.
   *
   * @param label the constant of a TypeScript enum whose value is its name. Null for others
   * @param isDoubted true if a Java constructor may override what is implied, and otherwise null.
   *     It is never {@link Written}, so that the same code has the same shape in every release
   */
  record Member(
      int shape,
      IfAbsent ifAbsent,
      @JsonInclude(JsonInclude.Include.NON_NULL) String label,
      @JsonInclude(JsonInclude.Include.NON_NULL) Boolean isDoubted) {
    public Member(int shape, IfAbsent ifAbsent) {
      this(shape, ifAbsent, null, null);
    }

    public Member doubted() {
      return new Member(shape, ifAbsent, label, true);
    }

    private Member settledAs(IfAbsent meaning) {
      return isDoubted == null ? this : new Member(shape, meaning, label, null);
    }
  }

  /** The table without doubts, in which each doubted member has this meaning instead. */
  static List<Shape> settle(List<Shape> table, IfAbsent meaning) {
    return table.stream()
        .map(
            shape -> {
              if (!(shape instanceof Struct(Map<String, Member> members, OptionalInt others))) {
                return shape;
              }
              Map<String, Member> settled = new LinkedHashMap<>(members);
              settled.replaceAll((_, member) -> member.settledAs(meaning));
              return new Struct(settled, others);
            })
        .toList();
  }

  /** What a member is in a stored value that lacks it. */
  enum IfAbsent {
    /** Nothing says, so the value cannot be read. */
    UNKNOWN,

    /** The language says: it is optional, a record's zero, or what a constructor gives it. */
    IMPLIED,

    /** The author has declared a default, and thereby that it is no renamed member. */
    DECLARED
  }
}
