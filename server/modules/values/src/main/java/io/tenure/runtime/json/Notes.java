package io.tenure.runtime.json;

import io.tenure.runtime.values.Tree;
import io.tenure.runtime.values.Tree.Items;
import io.tenure.runtime.values.Tree.Members;
import io.tenure.runtime.values.Tree.Text;
import io.tenure.runtime.values.Unshown;
import io.tenure.runtime.values.ValueJson;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a value says beyond its plain JSON, and what an edited line must therefore carry. These are
 * its {@link Unshown} parts. A Java value adds that its JSON has its fields. A TypeScript value
 * adds its writer's notes (see typescript/src/values/fit.ts), and the classes of its bytes if any
 * are a {@code Buffer}.
 */
public record Notes(Set<String> texts) {
  public static final Notes NONE = new Notes(Set.of());

  private static final String FIELDS = "fields";
  private static final String BUFFER = "Buffer";
  private static final String BYTES = "Uint8Array";

  /** Throws an {@link IllegalArgumentException} unless it is what {@link #toJson} gives. */
  public static Notes parse(String json) {
    return new Notes(
        textsIn(Tree.parse(json))
            .orElseThrow(() -> new IllegalArgumentException("'notes' must be a list of strings")));
  }

  static Notes of(ValueJson.Shown shown) {
    if (!shown.hasFields()) {
      return NONE;
    }
    Set<String> texts = new LinkedHashSet<>(Set.of(FIELDS));
    shown.unshown().forEach(it -> texts.add(it.toString()));
    return new Notes(texts);
  }

  static Notes of(Tree stored) {
    Set<String> texts = new LinkedHashSet<>();
    collect(stored, texts);
    Marks.findUnshown(stored, Unshown.WHOLE, it -> texts.add(it.toString()));
    if (!texts.contains(BUFFER)) {
      texts.remove(BYTES);
    }
    return new Notes(texts);
  }

  private static void collect(Tree part, Set<String> texts) {
    String kind = Marks.kindOf(part);
    if (kind.equals(BUFFER) || kind.equals(BYTES)) {
      texts.add(kind);
    }
    if (!kind.isEmpty()) {
      textsIn(((Members) part).byName().get("notes")).ifPresent(texts::addAll);
    }
    for (Tree each : Marks.partsOf(part)) {
      collect(each, texts);
    }
  }

  private static Optional<Set<String>> textsIn(Tree list) {
    if (!(list instanceof Items(List<Tree> items))
        || !items.stream().allMatch(Text.class::isInstance)) {
      return Optional.empty();
    }
    Set<String> texts = new LinkedHashSet<>();
    items.forEach(it -> texts.add(((Text) it).value()));
    return Optional.of(texts);
  }

  public String toJson() {
    return listOf(texts).toString();
  }

  private static Items listOf(Set<String> texts) {
    return new Items(texts.stream().<Tree>map(Text::new).toList());
  }

  boolean hasFields() {
    return texts.contains(FIELDS);
  }

  boolean has(Unshown part) {
    return texts.contains(part.toString());
  }

  List<Unshown> unshown() {
    return texts.stream().flatMap(it -> Unshown.parse(it).stream()).toList();
  }

  /** Those that mean something only to TypeScript. */
  Set<String> ofScript() {
    Set<String> own = new LinkedHashSet<>(texts);
    own.removeIf(it -> it.equals(FIELDS) || Unshown.parse(it).isPresent());
    return own;
  }

  /** The kind of mark for the value's bytes. It is empty if they were of both classes. */
  Optional<String> classOfBytes() {
    return texts.contains(BUFFER)
        ? Optional.of(BUFFER).filter(_ -> !texts.contains(BYTES))
        : Optional.of(BYTES);
  }

  /** Whether the writer knew that the type does not declare a member of this name. */
  boolean explainsUndeclared(String member) {
    return texts.contains("+" + member);
  }

  /** Whether the writer knew that this number is no constant of its enum, as flags are not. */
  boolean explainsUnnamed(Tree value) {
    return value instanceof Tree.Literal it && it.isNumber() && texts.contains("#" + it.json());
  }

  /** The same for a member that is absent. A note has the route to it, which is not compared. */
  boolean mayExplainAbsent(String member) {
    return texts.stream()
        .anyMatch(
            it -> it.equals("-" + member) || (it.startsWith("-") && it.endsWith("." + member)));
  }

  /** A reader takes them from any mark. A value without an object needs none. */
  Tree addTo(Tree stored) {
    Set<String> writers = ofScript();
    writers.removeAll(Set.of(BUFFER, BYTES));
    return writers.isEmpty() ? stored : inFirstObject(stored, listOf(writers)).orElse(stored);
  }

  private static Optional<Tree> inFirstObject(Tree part, Items notes) {
    if (part instanceof Members(Map<String, Tree> members)) {
      Members mark = members.containsKey("$") ? (Members) part : Marks.objectInMark(members);
      Map<String, Tree> noted = new LinkedHashMap<>(mark.byName());
      noted.put("notes", notes);
      return Optional.of(new Members(noted));
    } else if (part instanceof Items(List<Tree> items)) {
      for (int i = 0; i < items.size(); i++) {
        Optional<Tree> noted = inFirstObject(items.get(i), notes);
        if (noted.isPresent()) {
          List<Tree> all = new ArrayList<>(items);
          all.set(i, noted.get());
          return Optional.of(new Items(all));
        }
      }
    }
    return Optional.empty();
  }
}
