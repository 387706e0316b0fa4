// Finds unions in which some JSON fits two variants, as a string in one and as bytes in the other.

import { isBase64, type Schema, type Schemas, schemasOfOther } from "../values/schema.js";

/** Whether no JSON fits both of two schemas, or some does and is bytes to only one, or neither. */
type Likeness = "apart" | "confused" | "alike";

type Part = [likeness: Likeness, isRequired: boolean];

/** The names of the members that lead to such a union, if there is one. */
export function pathToConfusedBytes(root: Schema, schemas: Schemas): string[] | undefined {
  const paths = new Map<Schema, string[]>([[root, []]]);
  for (const [schema, path] of paths) {
    const { anyOf = [], prefixItems = [], items, properties = {} } = schema;
    const pairs = anyOf.flatMap((a, i) => anyOf.slice(0, i).map((b) => [a, b] as const));
    if (pairs.some(([a, b]) => new Comparison(schemas).of(a, b) === "confused")) {
      return path;
    }
    const others = schema.type === "object" ? othersOf(schema) : [];
    for (const part of [schemas.resolve(schema), ...anyOf, ...prefixItems, items, ...others]) {
      if (part) {
        paths.set(part, path);
      }
    }
    Object.entries(properties).forEach(([name, part]) => paths.set(part, [...path, name]));
  }
  return undefined;
}

class Comparison {
  /** What this pass has found for pairs with a recursive type. One that is still open is alike. */
  readonly #met = new Map<string, Likeness>();
  readonly #apart = new Set<string>();

  constructor(private readonly schemas: Schemas) {}

  /** A pair that was taken for alike may turn out to be apart, which calls for another pass. */
  of(a: Schema, b: Schema): Likeness {
    const apartBefore = this.#apart.size;
    this.#met.clear();
    const likeness = this.#compare(a, b);
    return this.#apart.size === apartBefore ? likeness : this.of(a, b);
  }

  #compare(a: Schema | false, b: Schema | false): Likeness {
    if (!a || !b) {
      return "apart";
    } else if (a.$ref || b.$ref) {
      return this.#compareRecursive(a, b);
    } else if (a.anyOf || b.anyOf) {
      const pairs = (a.anyOf ?? [a]).flatMap((x) =>
        (b.anyOf ?? [b]).map((y) => this.#compare(x, y)),
      );
      return (["confused", "alike"] as const).find((each) => pairs.includes(each)) ?? "apart";
    } else if (a.type && b.type && kindOf(a) !== kindOf(b)) {
      return "apart";
    }
    const type = a.type ?? b.type;
    if (type !== "array" && type !== "object") {
      return compareScalars(a, b);
    }
    const parts = type === "array" ? this.#compareElements(a, b) : this.#compareMembers(a, b);
    if (parts.some(([likeness, isRequired]) => likeness === "apart" && isRequired)) {
      return "apart";
    }
    return parts.some(([likeness]) => likeness === "confused") ? "confused" : "alike";
  }

  #compareRecursive(a: Schema, b: Schema): Likeness {
    const pair = JSON.stringify([a, b]);
    let likeness = this.#apart.has(pair) ? "apart" : this.#met.get(pair);
    if (likeness === undefined) {
      this.#met.set(pair, "alike");
      likeness = this.#compare(this.schemas.resolve(a), this.schemas.resolve(b));
      this.#met.set(pair, likeness);
    }
    if (likeness === "apart") {
      this.#apart.add(pair);
    }
    return likeness;
  }

  #compareElements(a: Schema, b: Schema): Part[] {
    const length = Math.max(a.prefixItems?.length ?? 0, b.prefixItems?.length ?? 0) + 1;
    return Array.from({ length }, (_, i) => [
      this.#compare(a.prefixItems?.[i] ?? a.items ?? {}, b.prefixItems?.[i] ?? b.items ?? {}),
      i < Math.max(a.minItems ?? 0, b.minItems ?? 0),
    ]);
  }

  #compareMembers(a: Schema, b: Schema): Part[] {
    const named = Object.keys({ ...a.properties, ...b.properties }).map((name): Part => [
      this.#compare(memberOf(a, name), memberOf(b, name)),
      [a, b].some(({ required }) => required?.includes(name)),
    ]);
    return [...named, [this.#compare({ anyOf: othersOf(a) }, { anyOf: othersOf(b) }), false]];
  }
}

function compareScalars(a: Schema, b: Schema): Likeness {
  if ((a.format === "byte") !== (b.format === "byte")) {
    const literals = a.enum ?? b.enum;
    return literals?.every((each) => !isBase64(each as string)) ? "apart" : "confused";
  }
  return a.enum && b.enum?.every((each) => !a.enum!.includes(each)) ? "apart" : "alike";
}

function kindOf({ type }: Schema): Schema["type"] {
  return type === "integer" ? "number" : type;
}

/** An optional member also takes null. */
function memberOf(schema: Schema, name: string): Schema | false {
  const { properties = {}, required = [] } = schema;
  if (!Object.hasOwn(properties, name)) {
    return schemasOfOther(schema, name)[0] ?? false;
  }
  const member = properties[name]!;
  return required.includes(name) ? member : { anyOf: [member, { type: "null" }] };
}

function othersOf({ patternProperties = {}, additionalProperties = {} }: Schema): Schema[] {
  return Object.values(patternProperties).concat(additionalProperties || []);
}
