package io.tenure.runtime.json;

import io.tenure.runtime.json.Tree.Items;
import io.tenure.runtime.json.Tree.Members;
import io.tenure.runtime.json.Tree.Text;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a TypeScript value says beyond its plain JSON and its declared type, and what an edited line
 * must therefore carry. These are its writer's notes (see typescript/src/values/fit.ts), and the
 * classes of its bytes if any are a {@code Buffer}.
 */
public record Notes(Set<String> texts) {
  public static final Notes NONE = new Notes(Set.of());

  private static final String BUFFER = "Buffer";
  private static final String BYTES = "Uint8Array";

  /** Throws an {@link IllegalArgumentException} unless it is what {@link #toJson} gives. */
  public static Notes parse(String json) {
    return new Notes(
        textsIn(Tree.parse(json))
            .orElseThrow(() -> new IllegalArgumentException("'notes' must be a list of strings")));
  }

  static Notes of(Tree stored) {
    Set<String> texts = new LinkedHashSet<>();
    collect(stored, texts);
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

  /** The same for a member that is absent. A note has the route to it, which is not compared. */
  boolean mayExplainAbsent(String member) {
    return texts.stream()
        .anyMatch(
            it -> it.equals("-" + member) || (it.startsWith("-") && it.endsWith("." + member)));
  }

  /** A reader takes them from any mark. A value without an object needs none. */
  Tree addTo(Tree stored) {
    Set<String> writers = new LinkedHashSet<>(texts);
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
