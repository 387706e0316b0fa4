import ts from "typescript";
import { REFERENCE_PREFIX, type Schema } from "../values/schema.js";
import { ifAbsentOf } from "./defaults.js";
import { keyPatternOf } from "./key-patterns.js";

/** A type has no form in JSON. */
export class NotJson extends Error {}

/** A generic type may expand for ever, into a new type at each level. */
const MOST_NESTED_TYPES = 100;

const ABSENT = ts.TypeFlags.Undefined | ts.TypeFlags.Void;
const PRIMITIVE =
  ts.TypeFlags.StringLike |
  ts.TypeFlags.NumberLike |
  ts.TypeFlags.BigIntLike |
  ts.TypeFlags.BooleanLike;

/** Makes the schemas against which arguments are checked, from the types that the source declares. */
export class TypeSchemas {
  readonly definitions: Record<string, Schema> = {};

  /** Is set whenever a `Uint8Array` is met. */
  hasMetBytes = false;

  /** Is set whenever an optional member with a default is met. */
  hasMetOptionalDefault = false;

  /** The types that are being described, and the names of those that contain themselves. */
  readonly #open = new Set<ts.Type>();
  readonly #names = new Map<ts.Type, string>();

  constructor(
    private readonly checker: ts.TypeChecker,
    private readonly anyJson: ts.Type,
  ) {}

  of(type: ts.Type): Schema {
    if (this.#open.has(type)) {
      this.#names.set(type, this.#names.get(type) ?? `Recursive${this.#names.size + 1}`);
      return { $ref: REFERENCE_PREFIX + this.#names.get(type) };
    } else if (this.#open.size > MOST_NESTED_TYPES) {
      throw new NotJson("its type is nested without end");
    }
    this.#open.add(type);
    const schema = this.#describe(type);
    this.#open.delete(type);
    const name = this.#names.get(type);
    if (name === undefined) {
      return schema;
    }
    this.definitions[name] = schema.$ref ? { anyOf: [schema] } : schema;
    return { $ref: REFERENCE_PREFIX + name };
  }

  #describe(type: ts.Type): Schema {
    const { flags } = type;
    if (flags & (ts.TypeFlags.Any | ts.TypeFlags.Unknown) || type === this.anyJson) {
      return {};
    } else if (flags & ts.TypeFlags.Never) {
      return { anyOf: [] };
    } else if (flags & ts.TypeFlags.Null) {
      return { type: "null" };
    } else if (flags & ABSENT) {
      return { type: "null", format: "undefined" };
    } else if (type.isUnion()) {
      return this.#ofUnion(type.types);
    } else if (flags & PRIMITIVE) {
      return this.#ofPrimitive(type);
    } else if (type.isIntersection() && type.types.some((part) => part.flags & PRIMITIVE)) {
      const primitive = this.of(type.types.find((part) => part.flags & PRIMITIVE)!);
      return type.getProperty("~integer") ? { ...primitive, type: "integer" } : primitive;
    } else if (flags & ts.TypeFlags.Instantiable) {
      const constraint = this.checker.getBaseConstraintOfType(type);
      return constraint && constraint !== type ? this.of(constraint) : {};
    } else if (flags & ts.TypeFlags.NonPrimitive) {
      return { type: "object" };
    } else if (flags & (ts.TypeFlags.Object | ts.TypeFlags.Intersection)) {
      return this.#ofObject(type);
    }
    throw this.#notJson(type);
  }

  #ofPrimitive(type: ts.Type): Schema {
    if (type.isStringLiteral() || type.isNumberLiteral()) {
      return { type: type.isStringLiteral() ? "string" : "number", enum: [type.value] };
    } else if (type.flags & ts.TypeFlags.BooleanLiteral) {
      return { type: "boolean", enum: [this.checker.typeToString(type) === "true"] };
    } else if (type.flags & ts.TypeFlags.BigIntLiteral) {
      const { negative, base10Value } = (type as ts.BigIntLiteralType).value;
      return { type: "integer", format: "bigint", "x-digits": (negative ? "-" : "") + base10Value };
    } else if (type.flags & ts.TypeFlags.BigIntLike) {
      return { type: "integer", format: "bigint" };
    }
    return { type: type.flags & ts.TypeFlags.StringLike ? "string" : "number" };
  }

  #ofUnion(members: readonly ts.Type[]): Schema {
    const variants: Schema[] = [];
    for (const schema of members.map((member) => this.of(member))) {
      const sibling = variants.find(
        (each) => each.enum && schema.enum && each.type === schema.type,
      );
      if (sibling === undefined) {
        variants.push(schema);
      } else if (schema.type === "boolean") {
        delete sibling.enum;
      } else {
        sibling.enum!.push(...schema.enum!);
      }
    }
    // The first that fits is taken, so those that convert the JSON go last.
    variants.sort((a, b) => Number("format" in a) - Number("format" in b));
    return variants.length === 1 ? variants[0]! : { anyOf: variants };
  }

  #ofObject(type: ts.Type): Schema {
    const parts = type.isIntersection() ? type.types : [type];
    if (type.getSymbol()?.name === "Uint8Array") {
      this.hasMetBytes = true;
      return { type: "string", format: "byte" };
    } else if (this.checker.isTupleType(type)) {
      return this.#ofTuple(type as ts.TupleTypeReference);
    } else if (this.checker.isArrayLikeType(type)) {
      return this.#ofArray(type, parts);
    } else if (this.#hasBehaviour(type)) {
      throw this.#notJson(type);
    }
    const members = type.getProperties().map((symbol) => this.#ofMember(symbol));
    // Constants come first, so that a union finds its variant before it checks anything else.
    members.sort(
      (a, b) => Number(b.schema.enum?.length === 1) - Number(a.schema.enum?.length === 1),
    );
    const initials = type.getProperties().flatMap((symbol) => {
      const text = ifAbsentOf(symbol);
      const { isRequired } = members.find(({ name }) => name === symbol.name)!;
      if (!text || text === "undefined") {
        return [];
      }
      this.hasMetOptionalDefault ||= !isRequired;
      return [[symbol.name, text] as const];
    });
    return {
      type: "object",
      ...(initials.length > 0 && { "x-if-absent": Object.fromEntries(initials) }),
      properties: Object.fromEntries(members.map(({ name, schema }) => [name, schema])),
      required: members.filter((member) => member.isRequired).map((member) => member.name),
      ...this.#ofIndexes(this.checker.getIndexInfosOfType(type)),
    };
  }

  #ofIndexes(indexes: readonly ts.IndexInfo[]): Schema {
    const schema: Schema = { additionalProperties: false };
    for (const { keyType, type } of indexes) {
      const pattern = keyPatternOf(keyType);
      if (keyType.flags & ts.TypeFlags.ESSymbolLike) {
        continue;
      } else if (pattern === undefined) {
        schema.additionalProperties = this.of(type);
      } else if (indexes.length === 1 && keyType.flags & ts.TypeFlags.Number) {
        return { additionalProperties: this.of(type), propertyNames: { pattern } };
      } else {
        (schema.patternProperties ??= {})[pattern] = this.of(type);
      }
    }
    return schema;
  }

  /** An intersection or an interface may say more of an array, as `T[] & { 0: T }` does. */
  #ofArray(type: ts.Type, parts: readonly ts.Type[]): Schema {
    const tuple = parts.find((part) => this.checker.isTupleType(part));
    const schema: Schema = tuple
      ? this.#ofTuple(tuple as ts.TupleTypeReference)
      : { type: "array", items: this.of(type.getNumberIndexType()!) };
    for (const symbol of type.getProperties().filter(({ name }) => /^\d+$/.test(name))) {
      const isOptional = symbol.flags & ts.SymbolFlags.Optional;
      const index = Number(symbol.name);
      const prefix = (schema.prefixItems ??= []);
      while (prefix.length < index) {
        prefix.push(schema.items || { anyOf: [] });
      }
      prefix[index] = this.of(this.checker.getTypeOfSymbol(symbol));
      schema.minItems = Math.max(schema.minItems ?? 0, isOptional ? 0 : index + 1);
    }
    const lengths = this.#ofMember(type.getProperty("length")!).schema.enum as number[] | undefined;
    const exact = lengths?.map((length) => ({ ...schema, minItems: length, maxItems: length }));
    return exact ? { anyOf: exact } : schema;
  }

  #ofMember(symbol: ts.Symbol): { name: string; schema: Schema; isRequired: boolean } {
    const type = this.checker.getTypeOfSymbol(symbol);
    const parts = type.isUnion() ? type.types : [type];
    const present = parts.filter((part) => !(part.flags & ABSENT));
    try {
      return {
        name: symbol.name,
        schema: present.length < parts.length ? this.#ofUnion(present) : this.of(type),
        isRequired: present.length === parts.length && !(symbol.flags & ts.SymbolFlags.Optional),
      };
    } catch (error) {
      throw error instanceof NotJson ? new NotJson(`in '${symbol.name}', ${error.message}`) : error;
    }
  }

  #ofTuple(type: ts.TupleTypeReference): Schema {
    const { fixedLength, minLength } = type.target;
    const elements = this.checker.getTypeArguments(type);
    const rest = elements.slice(fixedLength, type.target.elementFlags.length);
    if (rest.length > 1) {
      throw new NotJson("a tuple's rest must come last, or it could not be checked");
    }
    return {
      type: "array",
      prefixItems: elements.slice(0, fixedLength).map((element) => this.of(element)),
      minItems: minLength,
      items: rest.length > 0 && this.#ofUnion(rest),
    };
  }

  #hasBehaviour(type: ts.Type): boolean {
    const isCallable = (each: ts.Type) =>
      each.getCallSignatures().length + each.getConstructSignatures().length > 0;
    return (
      Boolean((type.getSymbol()?.flags ?? 0) & ts.SymbolFlags.Class) ||
      isCallable(type) ||
      type.getProperties().some((member) => member.flags & ts.SymbolFlags.Method)
    );
  }

  #notJson(type: ts.Type): NotJson {
    return new NotJson(`JSON has no ${this.checker.typeToString(type)}`);
  }
}
