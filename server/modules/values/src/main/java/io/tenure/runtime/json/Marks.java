package io.tenure.runtime.json;

import io.tenure.runtime.Limits;
import io.tenure.runtime.values.JsonText;
import io.tenure.runtime.values.Tree;
import io.tenure.runtime.values.Tree.Items;
import io.tenure.runtime.values.Tree.Literal;
import io.tenure.runtime.values.Tree.Members;
import io.tenure.runtime.values.Tree.Text;
import io.tenure.runtime.values.Unshown;
import io.tenure.runtime.values.ValueCodec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * TypeScript stores JSON text, in which {@code {"$": kind, "v": content}} marks what JSON lacks.
 * This writes such marks and turns them into plain JSON. See typescript/src/values/encode.ts.
 */
final class Marks {
  /** The kind of {@link Unshown} for a Map's key that is shown as text which holds its JSON. */
  static final String KEY = "key";

  /** The kind for an object that has an undefined member, which its JSON leaves out. */
  static final String UNDEFINED_ENTRY = "undefined entry";

  static final Tree UNDEFINED = of("undefined", new Text("undefined"));

  /** The host's maps and logs take no null. */
  static final Tree NULL_ENTRY = new Members(Map.of("$", new Text("null")));

  static final Set<String> NO_NUMBERS = Set.of("NaN", "Infinity", "-Infinity");

  private static final Text MIGRATED = new Text("migrated");
  private static final Set<String> MEMBERS = Set.of("$", "v", "notes");
  private static final Set<String> KINDS =
      Set.of(
          "undefined null number bigint Object Dictionary Date Map Set Uint8Array Buffer"
              .split(" "));

  /** A stored value, without the mark that gives its version. */
  record Versioned(Tree value, int version) {}

  private Marks() {}

  /** False for nearly all text that has none. It must be without white space. */
  static boolean mayBeIn(String json) {
    return json.contains("\"$\":");
  }

  static Members of(String kind, Tree content) {
    Map<String, Tree> mark = new LinkedHashMap<>();
    mark.put("$", new Text(kind));
    mark.put("v", content);
    return new Members(mark);
  }

  /** An object with a member "$" of its own must not pass for a mark. */
  static Tree object(Map<String, Tree> members) {
    return members.containsKey("$") ? objectInMark(members) : new Members(members);
  }

  static Members objectInMark(Map<String, Tree> members) {
    List<Tree> pairs = new ArrayList<>();
    members.forEach((name, value) -> pairs.add(new Items(List.of(new Text(name), value))));
    return of("Object", new Items(pairs));
  }

  static String withVersion(Tree value, int version) {
    return version == ValueCodec.FIRST_VERSION
        ? value.toString()
        : "{\"$\":\"bigint\",\"v\":%s,\"version\":%d,\"of\":%s}"
            .formatted(MIGRATED, version, value);
  }

  static Versioned versioned(Tree stored) {
    return stored instanceof Members(Map<String, Tree> mark)
            && mark.keySet().equals(Set.of("$", "v", "version", "of"))
            && mark.get("$").equals(new Text("bigint"))
            && mark.get("v").equals(MIGRATED)
            && mark.get("version") instanceof Literal(String number)
            && number.matches("[1-9][0-9]{0,6}")
        ? new Versioned(mark.get("of"), Integer.parseInt(number))
        : new Versioned(stored, ValueCodec.FIRST_VERSION);
  }

  /** Whether it has a mark anywhere. */
  static boolean areIn(Tree tree) {
    if (!kindOf(tree).isEmpty() || versioned(tree).version() != ValueCodec.FIRST_VERSION) {
      return true;
    }
    for (Tree part : partsOf(tree)) {
      if (areIn(part)) {
        return true;
      }
    }
    return false;
  }

  /** Whether each object with a "$" is a mark, as in all that TypeScript has written. */
  static boolean explainAllOf(Tree tree) {
    if (tree instanceof Members(Map<String, Tree> members)
        && members.containsKey("$")
        && kindOf(tree).isEmpty()) {
      return false;
    }
    for (Tree part : partsOf(tree)) {
      if (!explainAllOf(part)) {
        return false;
      }
    }
    return true;
  }

  static Collection<Tree> partsOf(Tree tree) {
    return switch (tree) {
      case Items items -> items.all();
      case Members members -> members.byName().values();
      default -> List.of();
    };
  }

  /** Empty unless it is a mark. */
  static String kindOf(Tree tree) {
    return tree instanceof Members(Map<String, Tree> mark)
            && mark.get("$") instanceof Text(String kind)
            && KINDS.contains(kind)
            && MEMBERS.containsAll(mark.keySet())
            && mark.containsKey("v") != kind.equals("null")
        ? kind
        : "";
  }

  /** Throws an {@link IllegalArgumentException} if a mark is damaged, or JSON cannot show it. */
  static Tree plain(Tree stored) {
    if (stored instanceof Items(List<Tree> items)) {
      List<Tree> plain = new ArrayList<>();
      for (Tree item : items) {
        plain.add(plain(item));
      }
      return new Items(plain);
    } else if (!(stored instanceof Members)) {
      return stored;
    }
    Map<String, Tree> members = ((Members) stored).byName();
    Tree content = members.get("v");
    return switch (kindOf(stored)) {
      case "undefined", "null" -> Tree.NULL;
      case "number", "bigint" -> numberIn(as(Text.class, content));
      case "Date" ->
          content instanceof Literal(String millis)
              ? new Text(Instant.ofEpochMilli(Long.parseLong(millis)).toString())
              : Tree.NULL;
      case "Object", "Dictionary" -> withoutUndefined(pairsIn(content));
      case "Map" -> plainMembers(pairsIn(content));
      case "Set", "Uint8Array", "Buffer" -> plain(content);
      default -> withoutUndefined(members);
    };
  }

  /** Finds the marks that {@link #plain} turns into what could be something else. */
  static void findUnshown(Tree stored, String place, Consumer<Unshown> found) {
    String kind = kindOf(stored);
    Tree content = kind.isEmpty() ? stored : ((Members) stored).byName().get("v");
    switch (kind) {
      case "null" -> {}
      case "Object", "Dictionary" -> {
        if (kind.equals("Dictionary")) {
          found.accept(new Unshown(Unshown.NO_PROTOTYPE, place));
        }
        findAmongMembers(pairsIn(content), place, found);
      }
      case "Date" ->
          found.accept(
              new Unshown(plain(stored).equals(Tree.NULL) ? Unshown.INVALID_DATE : kind, place));
      case "" -> {
        if (stored instanceof Members(Map<String, Tree> members)) {
          findAmongMembers(members, place, found);
        } else {
          partsOf(stored).forEach(it -> findUnshown(it, place, found));
        }
      }
      default -> {
        found.accept(
            new Unshown(
                kind.equals("Buffer") || kind.equals("Uint8Array") ? "bytes" : kind, place));
        if (kind.equals("Map") && partsOf(content).stream().anyMatch(Marks::hasKeyThatIsNoText)) {
          found.accept(new Unshown(KEY, place));
        }
        findUnshown(content, place, found);
      }
    }
  }

  private static boolean hasKeyThatIsNoText(Tree pair) {
    return !(plain(as(Items.class, pair).all().getFirst()) instanceof Text);
  }

  private static void findAmongMembers(
      Map<String, Tree> members, String place, Consumer<Unshown> found) {
    members.forEach(
        (name, member) -> {
          if (kindOf(member).equals("undefined")) {
            found.accept(new Unshown(UNDEFINED_ENTRY, place));
          } else {
            findUnshown(member, name, found);
          }
        });
  }

  private static Tree numberIn(Text text) {
    if (NO_NUMBERS.contains(text.value())) {
      return text;
    }
    return as(Literal.class, Tree.parse(JsonText.compact(text.value()).orElse("[]")));
  }

  /** A key that is no string becomes one, which holds its JSON. */
  private static Map<String, Tree> pairsIn(Tree content) {
    Map<String, Tree> pairs = new LinkedHashMap<>();
    for (Tree item : as(Items.class, content).all()) {
      List<Tree> pair = as(Items.class, item).all();
      if (pair.size() != 2) {
        throw new IllegalArgumentException("a mark is damaged");
      }
      Tree key = plain(pair.getFirst());
      String name = key instanceof Text(String text) ? text : key.toString();
      // Keys within keys are quoted again and again, which doubles their length each time.
      if (name.length() > Limits.VALUE_BYTES || pairs.put(name, pair.getLast()) != null) {
        throw new IllegalArgumentException("JSON cannot show its keys");
      }
    }
    return pairs;
  }

  private static Tree withoutUndefined(Map<String, Tree> members) {
    Map<String, Tree> present = new LinkedHashMap<>(members);
    present.values().removeIf(it -> kindOf(it).equals("undefined"));
    return plainMembers(present);
  }

  private static Tree plainMembers(Map<String, Tree> members) {
    for (Map.Entry<String, Tree> member : members.entrySet()) {
      member.setValue(plain(member.getValue()));
    }
    return new Members(members);
  }

  private static <T> T as(Class<T> kind, Tree content) {
    if (!kind.isInstance(content)) {
      throw new IllegalArgumentException("a mark is damaged");
    }
    return kind.cast(content);
  }
}
