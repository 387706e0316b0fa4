/**
 * What a declared type says of the values that are stored as it. Shapes stand in one table, and refer
 * to each other by their positions there. The first is that of the whole value.
 *
 * The host reads these as its own `Shape`, to compare one version of the code with another. It passes
 * over `takesAnyNumber`, `mayBeArray`, `isOptional` and `initial`.
 */
export type Shape =
  | { kind: "any" }
  | { kind: "scalar"; name: Scalar }
  | {
      kind: "constant";
      scalar: "string" | "number" | "boolean";
      stored: string;
      name: string;
      label?: string;
    }
  | UnionShape
  | ContainerShape
  | StructShape;

export type Scalar =
  "undefined" | "null" | "Date" | "bytes" | "string" | "number" | "boolean" | "bigint";

export interface UnionShape {
  kind: "union";
  options: number[];
  /** It has a whole numeric enum, which also takes combinations of flags and computed numbers. */
  takesAnyNumber?: true;
}

export interface ContainerShape {
  kind: "container";
  name: "array" | "Set" | "Map";
  /** For an array, the last stands for all further positions. */
  parts: number[];
  /** The least length of a tuple. */
  required: number;
}

export interface StructShape {
  kind: "struct";
  members: Record<string, Member>;
  others: number | null;
  mayBeArray?: true;
}

export interface Member {
  shape: number;
  ifAbsent: "UNKNOWN" | "IMPLIED" | "DECLARED";
  /** Its type allows `undefined`. */
  isOptional: boolean;
  /** The JSON of its `@ifAbsent`, unless that says `undefined`. */
  initial?: string;
  /** The constant of an enum whose value is its name, as in `Record<Colour, number>`. */
  label?: string;
}
