import { describePath, describeValue, isPlainObject } from "./encode.js";

/**
 * What a declared type says of the values that are stored as it. Shapes stand in one table, and refer
 * to each other by their positions there.
 */
export type Shape =
  | { kind: "any" | "undefined" | "null" | "Date" | "bytes" }
  | { kind: "string" | "number" | "boolean" | "bigint"; only?: string }
  | { kind: "union"; variants: number[] }
  | { kind: "array"; first: number[]; others: number }
  | { kind: "Set"; elements: number }
  | { kind: "Map"; keys: number; values: number }
  | {
      kind: "object";
      members: Record<string, number>;
      required: string[];
      others?: number;
      mayBeArray?: boolean;
    };

interface Misfit {
  readonly path: readonly (string | number)[];
  readonly problem: string;
}

/** Says which part of the value contradicts the first shape. An absent or a further member does not. */
export function contradictionIn(value: unknown, table: Shape[]): string | undefined {
  const misfit = new Check(table).of(value, 0);
  const part = misfit?.path.length ? `its ${describePath(misfit.path)}` : "it";
  return misfit && `${part} ${misfit.problem}`;
}

class Check {
  /** Without these, each variant of a recursive union would check all that lies below it again. */
  readonly #verdicts: Map<unknown, Misfit | undefined>[] = [];

  constructor(private readonly table: Shape[]) {}

  of(value: unknown, position: number): Misfit | undefined {
    const shape = this.table[position]!;
    switch (shape.kind) {
      case "any":
        return undefined;
      case "undefined":
        return demand(value === undefined, value);
      case "null":
        return demand(value === null, value);
      case "Date":
        return demand(value instanceof Date, value);
      case "bytes":
        return demand(value instanceof Uint8Array, value);
      case "union": {
        const verdicts = (this.#verdicts[position] ??= new Map());
        if (!verdicts.has(value)) {
          verdicts.set(value, this.#ofUnion(value, shape.variants));
        }
        return verdicts.get(value);
      }
      case "array":
        return Array.isArray(value)
          ? this.#ofParts(value.entries(), (index) => shape.first[index] ?? shape.others)
          : demand(false, value);
      case "Set":
        return value instanceof Set ? this.#ofAll(value, shape.elements) : demand(false, value);
      case "Map":
        return value instanceof Map
          ? (this.#ofAll(value.keys(), shape.keys) ?? this.#ofAll(value.values(), shape.values))
          : demand(false, value);
      case "object":
        return this.#ofObject(value, shape);
      default:
        return typeof value === shape.kind &&
          shape.only !== undefined &&
          shape.only !== String(value)
          ? { path: [], problem: "is none of the declared constants" }
          : demand(typeof value === shape.kind, value);
    }
  }

  /** The complaint is that of the variant which came nearest. */
  #ofUnion(value: unknown, variants: number[]): Misfit | undefined {
    let nearest: Misfit | undefined;
    for (const variant of variants) {
      const misfit = this.of(value, variant);
      if (misfit === undefined) {
        return undefined;
      }
      nearest = nearest && nearest.path.length > misfit.path.length ? nearest : misfit;
    }
    return nearest ?? demand(false, value);
  }

  #ofObject(value: unknown, shape: Shape & { kind: "object" }): Misfit | undefined {
    const { members, required, others } = shape;
    if (shape.mayBeArray && Array.isArray(value)) {
      return this.#ofParts(value.entries(), () => others);
    } else if (!isPlainObject(value)) {
      // A string or an array is a { length: number } too.
      return demand(required.length > 0 && required.every((name) => name in Object(value)), value);
    }
    const shapeOf = (name: string) => (Object.hasOwn(members, name) ? members[name] : others);
    const present = Object.entries(value).filter(([, member]) => member !== undefined);
    const absent = required.find((name) => !Object.hasOwn(value, name));
    const unknown =
      absent === undefined ? undefined : present.find(([name]) => shapeOf(name) === undefined);
    return unknown
      ? {
          path: [],
          problem: `has '${unknown[0]}' and lacks '${absent}', so that may have been renamed`,
        }
      : this.#ofParts(present, shapeOf);
  }

  #ofAll(elements: Iterable<unknown>, shape: number): Misfit | undefined {
    return this.#ofParts([...elements].entries(), () => shape);
  }

  #ofParts<Step extends string | number>(
    parts: Iterable<[Step, unknown]>,
    shapeOf: (step: Step) => number | undefined,
  ): Misfit | undefined {
    for (const [step, part] of parts) {
      const shape = shapeOf(step);
      const misfit = shape === undefined ? undefined : this.of(part, shape);
      if (misfit) {
        return { path: [step, ...misfit.path], problem: misfit.problem };
      }
    }
    return undefined;
  }
}

function demand(fits: boolean, value: unknown): Misfit | undefined {
  return fits ? undefined : { path: [], problem: `is ${describeValue(value)}` };
}
