package io.tenure.runtime.json;

import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.values.ShownJson;
import io.tenure.runtime.values.Tree;
import io.tenure.runtime.values.Tree.Items;
import io.tenure.runtime.values.Tree.Literal;
import io.tenure.runtime.values.Tree.Members;
import io.tenure.runtime.values.Tree.Text;
import java.util.List;
import java.util.Map;

/** Rules out that some JSON shows a value of a Java type. */
record JavaForms(List<Shape> table) {
  /** False only if no value of the type is shown so. */
  static boolean mayShowAs(List<Shape> table, Tree json) {
    return new JavaForms(table).mayShowAs(0, json);
  }

  private boolean mayShowAs(int position, Tree json) {
    return json.equals(Tree.NULL)
        || switch (table.get(position)) {
          case Shape.Scalar(String name) ->
              switch (name) {
                case "String" -> json instanceof Text;
                case "whole number" -> json instanceof Literal it && it.json().matches("-?[0-9]+");
                default -> true;
              };
          case Shape.Struct struct ->
              json instanceof Members(Map<String, Tree> members)
                  && (members.containsKey(ShownJson.TYPE) || mayHave(struct, members));
          case Shape.Container(String name, List<Integer> parts, _) when name.equals("List") ->
              json instanceof Items(List<Tree> items)
                  && items.stream().allMatch(it -> mayShowAs(parts.getFirst(), it));
          default -> true;
        };
  }

  /** A type may gain members or lose some within one version, but a deploy refuses both at once. */
  private boolean mayHave(Shape.Struct struct, Map<String, Tree> members) {
    Map<String, Shape.Member> declared = struct.members();
    return (declared.keySet().containsAll(members.keySet())
            || members.keySet().containsAll(declared.keySet()))
        && members.keySet().stream()
            .filter(declared::containsKey)
            .allMatch(name -> mayShowAs(declared.get(name).shape(), members.get(name)));
  }
}
