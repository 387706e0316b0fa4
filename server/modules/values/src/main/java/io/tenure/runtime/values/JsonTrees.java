package io.tenure.runtime.values;

import io.tenure.api.spi.JsonMapping;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BigIntegerNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.DoubleNode;
import tools.jackson.databind.node.FloatNode;
import tools.jackson.databind.node.IntNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.ShortNode;
import tools.jackson.databind.node.StringNode;

/**
 * Stores a {@link JsonNode} as its text, if that gives the same tree. Text cannot say that 5 is a
 * long or that 1.5 is a double, so such a tree is stored as maps, lists and Java's numbers instead.
 */
final class JsonTrees {
  private JsonTrees() {}

  /** Returns the text, or a list whose only element stands for the tree. */
  static Object simplify(JsonNode tree) {
    String text = JsonMapping.VALUES.writeValueAsString(tree);
    JsonNode parsed = JsonMapping.VALUES.readTree(text);
    // A tree may hold what JSON cannot, such as NaN, bytes or a Java object.
    if (!tree.equals(JsonTrees::compareMeanings, parsed)) {
      throw new UnfitValue("this JsonNode holds something that is not JSON");
    }
    return tree.equals(JsonTrees::compareExactly, parsed) ? text : List.of(plainOf(tree));
  }

  /** As {@link #simplify}, but for one object or array only. Its members stay trees. */
  static Object split(JsonNode container) {
    if (container.isArray()) {
      return List.of(new ArrayList<>(container.values()));
    }
    var members = new LinkedHashMap<String, JsonNode>();
    container.forEachEntry(members::put);
    return List.of(members);
  }

  /** Whether an object or an array has two places in the trees among these distinct values. */
  static boolean shareANode(Collection<Object> values) {
    Set<JsonNode> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    return values.stream().anyMatch(value -> value instanceof JsonNode tree && repeats(tree, seen));
  }

  @SuppressWarnings("CollectionUndefinedEquality") // The set goes by identity.
  private static boolean repeats(JsonNode tree, Set<JsonNode> seen) {
    if (tree.isContainer() && !seen.add(tree)) {
      return true;
    }
    for (JsonNode member : tree) {
      if (repeats(member, seen)) {
        return true;
      }
    }
    return false;
  }

  static JsonNode restore(Object simple) {
    return simple instanceof String text
        ? JsonMapping.VALUES.readTree(text)
        : treeOf(((List<?>) simple).getFirst());
  }

  private static int compareMeanings(JsonNode one, JsonNode other) {
    if (one.isNumber() && other.isNumber()) {
      return new BigDecimal(one.toString()).compareTo(new BigDecimal(other.toString()));
    }
    return one.equals(other) ? 0 : 1;
  }

  private static int compareExactly(JsonNode one, JsonNode other) {
    return !one.isNumber() || one.numberValue().equals(other.numberValue()) ? 0 : 1;
  }

  private static Object plainOf(JsonNode tree) {
    if (tree.isObject()) {
      var members = new LinkedHashMap<String, Object>();
      tree.forEachEntry((name, member) -> members.put(name, plainOf(member)));
      return members;
    } else if (tree.isArray()) {
      var elements = new ArrayList<>();
      tree.forEach(element -> elements.add(plainOf(element)));
      return elements;
    } else if (tree.isNumber()) {
      return tree.numberValue();
    } else if (tree.isBoolean()) {
      return tree.booleanValue();
    }
    return tree.isNull() ? null : tree.stringValue();
  }

  private static JsonNode treeOf(Object plain) {
    return switch (plain) {
      case null -> NullNode.getInstance();
      case JsonNode tree -> tree;
      case Map<?, ?> members -> {
        ObjectNode object = JsonMapping.VALUES.createObjectNode();
        members.forEach((name, member) -> object.set((String) name, treeOf(member)));
        yield object;
      }
      case List<?> elements -> {
        ArrayNode array = JsonMapping.VALUES.createArrayNode();
        elements.forEach(element -> array.add(treeOf(element)));
        yield array;
      }
      case Boolean flag -> BooleanNode.valueOf(flag);
      case Short number -> ShortNode.valueOf(number);
      case Integer number -> IntNode.valueOf(number);
      case Long number -> LongNode.valueOf(number);
      case Float number -> FloatNode.valueOf(number);
      case Double number -> DoubleNode.valueOf(number);
      case BigInteger number -> BigIntegerNode.valueOf(number);
      case BigDecimal number -> DecimalNode.valueOf(number);
      default -> StringNode.valueOf((String) plain);
    };
  }
}
