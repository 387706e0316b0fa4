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
}

export interface TypeDescription {
  /** The name under which the entry module exports the class. */
  exportedAs: string;
  className: string;
  /** If not, constructing an object afresh loses nothing. */
  hasPlainFields: boolean;
  fields: FieldDescription[];
  methods: Record<string, MethodDescription>;
  /** The hooks that the class overrides. */
  hooks: Record<string, true>;
  /** The paths of `onRequest` that need no token, and whether they reach new objects. */
  publicPaths?: string[];
  publicCreates?: boolean;
}

/** The declared type of the values in some cells, maps or logs. */
export interface FieldDescription {
  /** A regular expression for their kind's letter and their name. */
  pattern: string;
  shapes: Shape[];
  fingerprint: number;
}

export interface MethodDescription {
  isReadOnly: boolean;
  isInternal: boolean;
  takesBytes: boolean;
  arguments: Schema;
  result: Schema;
}
