import type { Schema } from "./values/schema.js";
import type { Shape } from "./values/shape.js";

/** What the build has found out from a project's types. Both the host and the worker read it. */
export interface Manifest {
  /** The version of what host and worker say to each other. */
  protocol: 1;
  /** A host without SQLite refuses such a bundle. */
  usesSql: boolean;
  /** By the names that clients use. */
  types: Record<string, TypeDescription>;
  /** The schemas of recursive types, by the last part of their `$ref`. */
  definitions: Record<string, Schema>;
  /** All that the project stores. A host compares these with those of earlier versions. */
  places: (Place | FieldDescription | EffectDescription)[];
  /** Fields that are checked but not compared, since their type or their class is not yet known. */
  looseFields: FieldDescription[];
  /** The names of the methods to which it sends messages, or null if it computes one. */
  sends: string[] | null;
}

export interface TypeDescription {
  /** The name under which the entry module exports the class. */
  exportedAs: string;
  className: string;
  /** If not, constructing an object afresh loses nothing. */
  hasPlainFields: boolean;
  /** The class has `@keepsInstance`, with this option. */
  keepsInstance?: { resumesSockets: boolean };
  /** The class extends `YjsRoom`. */
  isYjsRoom?: true;
  /** Its worker knows the order "?e", which that of an earlier bundle does not. */
  admitsEdits?: true;
  /** The class has "~stores", which must name every field whose type the build cannot see. */
  namesHiddenFields: boolean;
  methods: Record<string, MethodDescription>;
  /** The hooks that the class overrides. */
  hooks: Record<string, true>;
  /** The paths of `onRequest` that need no token, and whether they reach new objects. */
  publicPaths?: string[];
  publicCreates?: boolean;
}

/** Somewhere that code leaves values for later code to read. The host has this as its `Place`. */
export interface Place {
  language: "TYPESCRIPT";
  type: string;
  kind: "CELL" | "MAP" | "LOG" | "MESSAGE" | "EFFECT" | "PACKAGE";
  name: string;
  /** The one that this code writes. It is 0 for a method that the project sends no message to. */
  version: number;
  /** For each version that this code reads. */
  shapes: Record<number, Shape[]>;
}

/** The declared type of the values in some cells, maps or logs. */
export interface FieldDescription extends Place {
  /** Finds the fields: by the number of the call that makes them, by a property, or by their name. */
  source: { site: number } | { property: string } | { name: string };
  /** A regular expression for the names that they may have. */
  pattern: string;
  fingerprint: number;
  /** Its type has parameters, for which only a caller has the arguments. */
  isGeneric: boolean;
  takesUndefined: boolean;
}

/** The declared type of an effect's input, or of its result. */
export interface EffectDescription extends Place {
  site: number;
  part: "input" | "result";
}

export interface MethodDescription {
  isReadOnly: boolean;
  isInternal: boolean;
  takesBytes: boolean;
  /** Some optional member of its arguments has an `@ifAbsent`. */
  hasOptionalDefaults?: true;
  arguments: Schema;
  result: Schema;
}
