/* oxlint-disable no-unused-private-class-members -- The build has to find these declarations. */
// Two versions of one type, whose fields Java's ChangedShapesTest compares by their names.

import { DurableObject, type Json } from "tenure-objects";

enum Two {
  A,
  B,
}
enum Three {
  A,
  B,
  C,
}
enum Swapped {
  B,
  A,
}

type Tree<T> = { parts: Tree<T>[] } | { leaf: T };

export class Before extends DurableObject {
  #addedOptional = this.map<{ a: 1 }>("addedOptional");
  #addedWithDefault = this.map<{ a: 1 }>("addedWithDefault");
  #madeRequiredWithDefault = this.map<{ a?: number }>("madeRequiredWithDefault");
  #removedMember = this.map<{ a: 1; b: 1 }>("removedMember");
  #replacedWithDefault = this.map<{ a: 1 }>("replacedWithDefault");
  #widened = this.map<{ a: "x"; b: boolean; c: [string] }>("widened");
  #formerTypeKept = this.map<{ euros: number }>("formerTypeKept");
  #addedConstant = this.map<Two>("addedConstant");
  #removedText = this.map<"a" | "b" | "c">("removedText");
  #removedVariant = this.map<{ kind: "a" } | { kind: "b"; n: number }>("removedVariant");
  #madeJson = this.map<{ a: string[] }>("madeJson");
  #recursive = this.map<Tree<1>>("recursive");
  #replacedElsewhere = this.map<{ a?: 1; in: { b: 1 } }>("replacedElsewhere");
  #movedWithDefault = this.map<{ a?: 1; in: { b: 1 } }>("movedWithDefault");
  #moved = this.map<{ a?: 1; in: { b: 1 } | null }>("moved");
  #addedRequired = this.map<{ a: { b: 1 }[] }>("addedRequired");
  #madeRequired = this.map<{ a?: number }>("madeRequired");
  #renamedOptional = this.map<{ a?: 1 }>("renamedOptional");
  #renamedWithDefault = this.map<{ /** @ifAbsent 0 */ a: number }>("renamedWithDefault");
  #renamedBesideIndex = this.map<{ a?: 1; [k: string]: unknown }>("renamedBesideIndex");
  #renamedText = this.map<"a" | "b">("renamedText");
  #renamedVariant = this.map<{ kind: "a" } | { kind: "b" }>("renamedVariant");
  #renamedTag = this.map<{ kind: "a" } | { kind: "b" }>("renamedTag");
  #changedVariant = this.map<{ kind: "a" } | { kind: "b"; n: string }>("changedVariant");
  #retyped = this.map<Map<string, string>>("retyped");
  #retypedRecursive = this.map<Tree<string>>("retypedRecursive");
  #longerTuple = this.map<[string]>("longerTuple");
  #removedNumber = this.map<Three>("removedNumber");
  #renumbered = this.map<Two>("renumbered");
}

export class After extends DurableObject {
  #addedOptional = this.map<{ a: 1; b?: 1 }>("addedOptional");
  #addedWithDefault = this.map<{ a: 1; /** @ifAbsent 0 */ b: number }>("addedWithDefault");
  #madeRequiredWithDefault = this.map<{ /** @ifAbsent 0 */ a: number }>("madeRequiredWithDefault");
  #removedMember = this.map<{ a: 1 }>("removedMember");
  #replacedWithDefault = this.map<{ /** @ifAbsent 0 */ b: number }>("replacedWithDefault");
  #widened = this.map<{ a: string; b: boolean | null; c: string[] }>("widened");
  #formerTypeKept = this.map<{ euros: number } | { cents: number }>("formerTypeKept");
  #addedConstant = this.map<Three>("addedConstant");
  #removedText = this.map<"a" | "b">("removedText");
  #removedVariant = this.map<{ kind: "a" }>("removedVariant");
  #madeJson = this.map<Json>("madeJson");
  #recursive = this.map<Tree<number>>("recursive");
  #replacedElsewhere = this.map<{ in: { b: 1; c?: 1 } }>("replacedElsewhere");
  #movedWithDefault = this.map<{ in: { b: 1; /** @ifAbsent 1 */ a: 1 } }>("movedWithDefault");
  #moved = this.map<{ in: { a?: 1; b: 1 } | null }>("moved");
  #addedRequired = this.map<{ a: { b: 1; c: 1 }[] }>("addedRequired");
  #madeRequired = this.map<{ a: number }>("madeRequired");
  #renamedOptional = this.map<{ b?: 1 }>("renamedOptional");
  #renamedWithDefault = this.map<{ /** @ifAbsent 0 */ b: number }>("renamedWithDefault");
  #renamedBesideIndex = this.map<{ b?: 1; [k: string]: unknown }>("renamedBesideIndex");
  #renamedText = this.map<"a" | "c">("renamedText");
  #renamedVariant = this.map<{ kind: "a" } | { kind: "c" }>("renamedVariant");
  #renamedTag = this.map<{ type: "a" } | { type: "b" }>("renamedTag");
  #changedVariant = this.map<{ kind: "a" } | { kind: "b"; n: number }>("changedVariant");
  #retyped = this.map<Map<string, number>>("retyped");
  #retypedRecursive = this.map<Tree<number>>("retypedRecursive");
  #longerTuple = this.map<[string, number]>("longerTuple");
  #removedNumber = this.map<Two>("removedNumber");
  #renumbered = this.map<Swapped>("renumbered");
}
