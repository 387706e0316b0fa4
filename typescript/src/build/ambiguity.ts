import { type Schema, schemasOfOther } from "../values/schema.js";

/** Whether no JSON fits both of two schemas, or some does and is bytes to only one, or neither. */
type Likeness = "apart" | "confused" | "alike";

/** Whether some JSON fits two of a union's variants, as a string in one and as bytes in the other. */
export function confusesBytes(variants: readonly Schema[]): boolean {
  return variants.some((a, i) => variants.slice(0, i).some((b) => compare(a, b) === "confused"));
}

function compare(a: Schema | false | undefined, b: Schema | false | undefined): Likeness {
  if (!a || !b) {
    return "apart";
  } else if (a.anyOf || b.anyOf) {
    const pairs = (a.anyOf ?? [a]).flatMap((x) => (b.anyOf ?? [b]).map((y) => compare(x, y)));
    return (["confused", "alike"] as const).find((each) => pairs.includes(each)) ?? "apart";
  } else if (!a.type || !b.type) {
    return "alike";
  } else if (kindOf(a) !== kindOf(b)) {
    return "apart";
  } else if (a.enum || b.enum) {
    return a.enum && b.enum?.every((each) => !a.enum!.includes(each)) ? "apart" : "alike";
  } else if (a.type === "string") {
    return a.format === b.format ? "alike" : "confused";
  }
  const parts = a.type === "array" ? compareElements(a, b) : compareMembers(a, b);
  if (parts.some(([likeness, isRequired]) => likeness === "apart" && isRequired)) {
    return "apart";
  }
  return parts.some(([likeness]) => likeness === "confused") ? "confused" : "alike";
}

function kindOf({ type }: Schema): Schema["type"] {
  return type === "integer" ? "number" : type;
}

type Part = [likeness: Likeness, isRequired: boolean];

function compareElements(a: Schema, b: Schema): Part[] {
  const length = Math.max(a.prefixItems?.length ?? 0, b.prefixItems?.length ?? 0) + 1;
  return Array.from({ length }, (_, i) => [
    compare(a.prefixItems?.[i] ?? a.items, b.prefixItems?.[i] ?? b.items),
    i < Math.max(a.minItems ?? 0, b.minItems ?? 0),
  ]);
}

function compareMembers(a: Schema, b: Schema): Part[] {
  const named = Object.keys({ ...a.properties, ...b.properties }).map((name): Part => [
    compare(
      a.properties?.[name] ?? schemasOfOther(a, name)[0],
      b.properties?.[name] ?? schemasOfOther(b, name)[0],
    ),
    [a, b].some(({ required }) => required?.includes(name)),
  ]);
  return [...named, [compare(a.additionalProperties, b.additionalProperties), false]];
}
