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

enum Texts {
  A = "a",
  B = "b",
}
enum RenamedTexts {
  A = "a",
  C = "b",
}
enum SwappedTexts {
  A = "b",
  B = "a",
}
enum SwappedAndRenamed {
  X = "b",
  Y = "a",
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
  #relabelled = this.map<Texts>("relabelled");
  #swappedTexts = this.map<Texts>("swappedTexts");
  #movedIntoVariant = this.map<{ a?: 1; in: { k: "x" } | { k: "y" } }>("movedIntoVariant");
  #swappedAndRenamed = this.map<Texts>("swappedAndRenamed");
  #swappedBesideItsLike = this.map<{ x: Texts; y: Texts }>("swappedBesideItsLike");
  #swappedKeys = this.map<Record<Texts, number>>("swappedKeys");
  #renumberedKeys = this.map<Record<Two, number>>("renumberedKeys");
  #namedTexts = this.map<"a" | "b">("namedTexts");
  #movedAmongLikeVariants = this.map<{ a?: 1; in: { v: string } | { v: number } }>(
    "movedAmongLikeVariants",
  );
  #movedIntoOneOfTwoLists = this.map<{ a?: 1; in: { b: 1 }[] | Set<string> }>(
    "movedIntoOneOfTwoLists",
  );
  #movedOutOfOneOfTwoLists = this.map<{ in: { a?: 1; b: 1 }[] | string[] }>(
    "movedOutOfOneOfTwoLists",
  );
  #movedIntoANewVariant = this.map<{ a?: 1; in: { b: 1 } }>("movedIntoANewVariant");
  #movedIntoALikeVariant = this.map<{ a?: 1; in: { b: 1 } | { a?: 1; b: 1 } }>(
    "movedIntoALikeVariant",
  );
  #addedBesideLikeVariants = this.map<{ in: ({ b: 1 }[] | { a?: 1; b: 1 }[])[] }>(
    "addedBesideLikeVariants",
  );
  #addedToALikeVariant = this.map<({ b: 1 } | { a?: 1; b: 1 })[]>("addedToALikeVariant");
  #sameVariants =
    this.map<({ a: string } | { b: string; a?: 1 } | { c: string })[]>("sameVariants");

  isMuted({ socket }: { socket: string }) {
    return this.attachmentOf<{ muted?: boolean }>(socket)?.muted;
  }

  ring() {
    this.object("meter", "all").send("charge");
  }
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
  #relabelled = this.map<RenamedTexts>("relabelled");
  #swappedTexts = this.map<SwappedTexts>("swappedTexts");
  #movedIntoVariant = this.map<{ in: { k: "x" } | { k: "y"; a?: 1 } }>("movedIntoVariant");
  #swappedAndRenamed = this.map<SwappedAndRenamed>("swappedAndRenamed");
  #swappedBesideItsLike = this.map<{ x: SwappedTexts; y: Texts }>("swappedBesideItsLike");
  #swappedKeys = this.map<Record<SwappedTexts, number>>("swappedKeys");
  #renumberedKeys = this.map<Record<Swapped, number>>("renumberedKeys");
  #namedTexts = this.map<Texts>("namedTexts");
  #movedAmongLikeVariants = this.map<{ in: { v: string; a?: 1 } | { v: number; a?: 1 } }>(
    "movedAmongLikeVariants",
  );
  #movedIntoOneOfTwoLists = this.map<{ in: { a?: 1; b: 1 }[] | Set<string> }>(
    "movedIntoOneOfTwoLists",
  );
  #movedOutOfOneOfTwoLists = this.map<{ a?: 1; in: { b: 1 }[] | string[] }>(
    "movedOutOfOneOfTwoLists",
  );
  #movedIntoANewVariant = this.map<{ in: { b: 1 } | { a?: 1; b: 1 } }>("movedIntoANewVariant");
  #movedIntoALikeVariant = this.map<{ in: { a?: 1; b: 1 } }>("movedIntoALikeVariant");
  #addedBesideLikeVariants = this.map<{ c?: 1; in: ({ b: 1 }[] | { a?: 1; b: 1 }[])[] }>(
    "addedBesideLikeVariants",
  );
  #addedToALikeVariant = this.map<({ b: 1 } | { a?: 1; b: 1; c?: 1 })[]>("addedToALikeVariant");
  #sameVariants =
    this.map<({ a: string } | { b: string; a?: 1 } | { c: string; d?: 1 })[]>("sameVariants");

  isMuted({ socket }: { socket: string }) {
    return (this.attachmentOf(socket) as { isMuted?: boolean }).isMuted;
  }
}
