package io.tenure.runtime.json;

import io.tenure.runtime.Limits;
import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.values.JsonText;
import io.tenure.runtime.values.Tree;
import io.tenure.runtime.values.Tree.Items;
import io.tenure.runtime.values.Tree.Literal;
import io.tenure.runtime.values.Tree.Members;
import io.tenure.runtime.values.Tree.Text;
import io.tenure.runtime.values.Unshown;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Turns plain JSON into what TypeScript would have stored for a declared type: the reverse of
 * {@link Marks#plain}. Among a union's options, the one counts that needs the fewest conversions.
 * One that the notes name for its place is none, so that JSON which may have been either is
 * refused.
 */
final class ScriptPlacing {
  /** The position of a shape that takes anything, such as that of an undeclared member. */
  private static final int ANY = -1;

  /** An option that declares a member is better than any that would only keep it. */
  private static final long COST_OF_UNDECLARED_MEMBER = Limits.VALUE_BYTES;

  private static final List<String> UNSHOWN_KINDS =
      List.of("Date", "Map", "Set", "bytes", "bigint", "number", "undefined");

  private static final int SAFE_INTEGER_BITS = 53;
  private static final long LATEST_DATE_SECONDS = 8_640_000_000_000L;

  private record Placed(Tree stored, long cost) {}

  /** A part of the value is not of its type. */
  private static final class Misfit extends Exception {
    private static final long serialVersionUID = 1;

    final String path;

    Misfit(String path, String problem) {
      super(problem, null, false, false);
      this.path = path;
    }
  }

  private final List<Shape> table;
  private final Notes notes;

  /** Without these, each option of a recursive union would place all below it again. */
  private final Map<Integer, IdentityHashMap<Tree, Object>> choices = new HashMap<>();

  /** The name of the member in which the present part lies. */
  private String member = Unshown.WHOLE;

  private ScriptPlacing(List<Shape> table, Notes notes) {
    this.table = table;
    this.notes = notes;
  }

  /** Throws an {@link IllegalArgumentException} that names the part which does not fit. */
  static Tree of(Tree value, List<Shape> table, Notes notes) {
    try {
      for (Unshown part : notes.unshown()) {
        require(!part.isBeyondAnyType(), part.objection());
      }
      return notes.addTo(new ScriptPlacing(table, notes).place(value, 0).stored());
    } catch (Misfit e) {
      String part = e.path.isEmpty() ? "it" : "its '%s'".formatted(e.path.substring(1));
      throw new IllegalArgumentException(Limits.shorten(part + " " + e.getMessage()), e);
    }
  }

  private Placed place(Tree value, int position) throws Misfit {
    return switch (position == ANY ? new Shape.Any() : table.get(position)) {
      case Shape.Scalar(String name) -> asScalar(value, name);
      case Shape.Constant constant -> asConstant(value, constant);
      case Shape.Union union -> asUnion(value, position, union);
      case Shape.Container container -> asContainer(value, container);
      case Shape.Struct struct -> asStruct(value, struct);
      case Shape.Any _, Shape.Variants _ -> asAnything(value);
    };
  }

  private Placed asAnything(Tree value) throws Misfit {
    for (String kind : UNSHOWN_KINDS) {
      var part = new Unshown(kind, member);
      if (notes.has(part) && mayShow(value, kind)) {
        throw new Misfit("", part.objection());
      }
    }
    return switch (value) {
      case Items items -> asArray(items, List.of(ANY));
      case Members _ -> asStruct(value, new Shape.Struct(Map.of(), OptionalInt.of(ANY)));
      default -> new Placed(value, 0);
    };
  }

  private boolean mayShow(Tree value, String kind) {
    return switch (value) {
      case Items _ -> kind.equals("Set");
      case Members _ -> kind.equals("Map");
      case Text text -> fromText(text, kind) != null;
      case Literal literal -> !kind.equals("number") && fromLiteral(literal, kind) != null;
    };
  }

  private long costOfBecoming(String kind) {
    return notes.has(new Unshown(kind, member)) ? 0 : 1;
  }

  private Placed placeMember(String name, Tree value, int position) throws Misfit {
    String outer = member;
    member = name;
    try {
      return placePart(name, value, position);
    } finally {
      member = outer;
    }
  }

  private Placed placePart(Object step, Tree value, int position) throws Misfit {
    try {
      return place(value, position);
    } catch (Misfit e) {
      throw new Misfit("." + step + e.path, e.getMessage());
    }
  }

  private Placed asScalar(Tree value, String name) throws Misfit {
    require(
        !name.equals("bytes") || notes.classOfBytes().isPresent(),
        "may be a Buffer or a Uint8Array. Leave only one of these in the 'notes'");
    Tree stored =
        switch (value) {
          case Text text -> fromText(text, name);
          case Literal literal -> fromLiteral(literal, name);
          default -> null;
        };
    require(stored != null, "is not of the type " + name);
    return new Placed(stored, stored.equals(value) ? 0 : costOfBecoming(name));
  }

  /** Null if it is not of that type. */
  private Tree fromText(Text text, String type) {
    try {
      return switch (type) {
        case "string" -> text;
        case "number" -> Marks.NO_NUMBERS.contains(text.value()) ? Marks.of(type, text) : null;
        case "bytes" -> {
          byte[] bytes = Base64.getDecoder().decode(text.value());
          yield Marks.of(
              notes.classOfBytes().orElse(type),
              new Text(Base64.getEncoder().encodeToString(bytes)));
        }
        case "Date" -> {
          Instant time = OffsetDateTime.parse(text.value()).toInstant();
          yield time.getNano() % 1_000_000 == 0
                  && Math.abs(time.getEpochSecond()) <= LATEST_DATE_SECONDS
              ? Marks.of(type, new Literal(Long.toString(time.toEpochMilli())))
              : null;
        }
        default -> null;
      };
    } catch (DateTimeException | IllegalArgumentException _) {
      return null;
    }
  }

  /** The same. A reader takes a whole number for a bigint if a number could not hold it. */
  private static Tree fromLiteral(Literal value, String type) {
    boolean isWhole = value.json().matches("-?[0-9]+");
    boolean isBig =
        isWhole
            && (value.json().length() > Long.SIZE
                || new BigInteger(value.json()).abs().bitLength() > SAFE_INTEGER_BITS);
    return switch (type) {
      case "null" -> value.equals(Tree.NULL) ? value : null;
      case "undefined" -> value.equals(Tree.NULL) ? Marks.UNDEFINED : null;
      case "boolean" -> value.isBoolean() ? value : null;
      case "number" -> value.isNumber() && !isBig ? value : null;
      case "bigint" -> isWhole ? Marks.of(type, new Text(value.json())) : null;
      default -> null;
    };
  }

  private static Placed asConstant(Tree value, Shape.Constant constant) throws Misfit {
    String stored = constant.stored();
    require(
        switch (constant.scalar()) {
          case "string" -> value.equals(new Text(stored));
          case "number" ->
              value instanceof Literal it
                  && it.isNumber()
                  && Double.parseDouble(it.json()) == Double.parseDouble(stored);
          default -> value.equals(new Literal(stored));
        },
        "is none of the declared constants");
    return new Placed(value, 0);
  }

  private Placed asUnion(Tree value, int position, Shape.Union union) throws Misfit {
    var known = choices.computeIfAbsent(position, _ -> new IdentityHashMap<>());
    if (!known.containsKey(value)) {
      known.put(value, choose(value, union));
    }
    if (known.get(value) instanceof Misfit misfit) {
      throw misfit;
    }
    return (Placed) known.get(value);
  }

  /** Gives a {@link Placed}, or the {@link Misfit} of the option that came nearest. */
  private Object choose(Tree value, Shape.Union union) {
    Misfit nearest = new Misfit("", "is of none of its declared types");
    Placed best = null;
    boolean isCertain = true;
    for (int option : union.options()) {
      try {
        Placed next = place(value, option);
        if (best == null || next.cost() < best.cost()) {
          best = next;
          isCertain = true;
        } else if (next.cost() == best.cost()) {
          isCertain &= next.stored().equals(best.stored());
        }
      } catch (Misfit e) {
        nearest = e.path.length() > nearest.path.length() ? e : nearest;
      }
    }
    if (best == null) {
      boolean isOfFlags =
          notes.explainsUnnamed(value)
              && union.options().stream()
                  .anyMatch(
                      it ->
                          table.get(it) instanceof Shape.Constant constant
                              && constant.scalar().equals("number"));
      return isOfFlags ? new Placed(value, 0) : nearest;
    }
    return isCertain ? best : new Misfit("", "could be of more than one of its declared types");
  }

  private Placed asContainer(Tree value, Shape.Container shape) throws Misfit {
    if (shape.name().equals("Map")) {
      return asMap(value, shape.parts().getFirst(), shape.parts().getLast());
    }
    require(value instanceof Items, "is no array");
    List<Tree> items = ((Items) value).all();
    require(items.size() >= shape.required(), "has too few elements");
    Placed array = asArray((Items) value, shape.parts().isEmpty() ? List.of(ANY) : shape.parts());
    if (shape.name().equals("array")) {
      return array;
    }
    var scalars = items.stream().filter(it -> it instanceof Text || it instanceof Literal).toList();
    require(new HashSet<>(scalars).size() == scalars.size(), "is a Set, and has an element twice");
    return new Placed(Marks.of("Set", array.stored()), array.cost() + costOfBecoming("Set"));
  }

  private Placed asArray(Items value, List<Integer> parts) throws Misfit {
    List<Tree> stored = new ArrayList<>();
    long cost = 0;
    for (Tree item : value.all()) {
      int index = stored.size();
      Placed part = placePart(index, item, parts.get(Math.min(index, parts.size() - 1)));
      stored.add(part.stored());
      cost += part.cost();
    }
    return new Placed(new Items(stored), cost);
  }

  private Placed asMap(Tree value, int keys, int values) throws Misfit {
    require(value instanceof Members, "is no object, as a Map must be");
    List<Tree> pairs = new ArrayList<>();
    long cost = costOfBecoming("Map");
    for (Map.Entry<String, Tree> entry : ((Members) value).byName().entrySet()) {
      Placed key = asKey(entry.getKey(), keys);
      Placed part = placePart(entry.getKey(), entry.getValue(), values);
      pairs.add(new Items(List.of(key.stored(), part.stored())));
      cost += key.cost() + part.cost();
    }
    return new Placed(Marks.of("Map", new Items(pairs)), cost);
  }

  /** A key that cannot be a string holds its JSON. */
  private Placed asKey(String name, int position) throws Misfit {
    Placed text;
    try {
      text = placePart(name, new Text(name), position);
    } catch (Misfit e) {
      return placePart(name, Tree.parse(JsonText.compact(name).orElseThrow(() -> e)), position);
    }
    var part = new Unshown(Marks.KEY, member);
    if (notes.has(part) && mayBeAnother(name, position, text)) {
      throw new Misfit("", part.objection());
    }
    return text;
  }

  private boolean mayBeAnother(String key, int position, Placed asText) {
    Optional<Tree> json = JsonText.compact(key).map(Tree::parse);
    try {
      return json.isPresent() && !place(json.get(), position).stored().equals(asText.stored());
    } catch (Misfit _) {
      return false;
    }
  }

  private Placed asStruct(Tree value, Shape.Struct shape) throws Misfit {
    if (value instanceof Items items && shape.others().isPresent()) {
      // An array has an index signature too.
      Placed array = asArray(items, List.of(shape.others().getAsInt()));
      return new Placed(array.stored(), array.cost() + COST_OF_UNDECLARED_MEMBER);
    }
    require(value instanceof Members, "is no object");
    Map<String, Tree> members = ((Members) value).byName();
    for (Map.Entry<String, Shape.Member> declared : shape.members().entrySet()) {
      require(
          members.containsKey(declared.getKey())
              || declared.getValue().ifAbsent() != Shape.IfAbsent.UNKNOWN,
          "lacks '" + declared.getKey() + "'");
    }
    var lost = new Unshown(Marks.UNDEFINED_ENTRY, member);
    require(shape.others().isEmpty() || !notes.has(lost), lost.objection());
    requireNoRenamedMember(members, shape);
    Map<String, Tree> stored = new LinkedHashMap<>();
    long cost = 0;
    for (Map.Entry<String, Tree> each : members.entrySet()) {
      OptionalInt position = shape.shapeOf(each.getKey());
      Placed part = placeMember(each.getKey(), each.getValue(), position.orElse(ANY));
      stored.put(each.getKey(), part.stored());
      cost += part.cost() + (position.isEmpty() ? COST_OF_UNDECLARED_MEMBER : 0);
    }
    return new Placed(Marks.object(stored), cost);
  }

  /** A reader refuses such an object, and the code could then not even replace it. */
  private void requireNoRenamedMember(Map<String, Tree> members, Shape.Struct shape) throws Misfit {
    Optional<String> further =
        members.keySet().stream()
            .filter(it -> !shape.members().containsKey(it) && !notes.explainsUndeclared(it))
            .findFirst();
    if (further.isEmpty()) {
      return;
    }
    for (Map.Entry<String, Shape.Member> declared : shape.members().entrySet()) {
      String name = declared.getKey();
      if (declared.getValue().ifAbsent() == Shape.IfAbsent.IMPLIED
          && !members.containsKey(name)
          && !notes.mayExplainAbsent(name)) {
        throw new Misfit(
            "",
            "has '%1$s' and lacks '%2$s', so that may have been renamed. If it was not, add \"+%1$s\" to the entry's 'notes'"
                .formatted(further.get(), name));
      }
    }
  }

  private static void require(boolean holds, String otherwise) throws Misfit {
    if (!holds) {
      throw new Misfit("", otherwise);
    }
  }
}
