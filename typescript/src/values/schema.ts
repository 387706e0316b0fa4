import { describePath, isPlainObject, MOST_DEPTH } from "./encode.js";

/** The part of JSON Schema that the build makes from TypeScript's types. `{}` is any JSON. */
export interface Schema {
  type?: "null" | "boolean" | "number" | "integer" | "string" | "array" | "object";
  /** Says which JavaScript value the JSON stands for, where that is not the usual one. */
  format?: "bigint" | "byte" | "undefined";
  enum?: (string | number | boolean)[];
  anyOf?: Schema[];
  $ref?: string;
  prefixItems?: Schema[];
  minItems?: number;
  items?: Schema | false;
  properties?: Record<string, Schema>;
  required?: string[];
  additionalProperties?: Schema | false;
  propertyNames?: { pattern: string };
}

export const REFERENCE_PREFIX = "#/components/schemas/";

/** A value does not fit its schema. It is no `Error`, since a union may throw many. */
export class Misfit {
  readonly path: (string | number)[] = [];

  /** @param expected is given if the value is of another kind altogether, or another variant */
  constructor(
    readonly problem: string,
    readonly expected?: string,
  ) {}

  /** `whole` names the value itself, and `member` is the word for a part of it. */
  describe(whole: string, member = "its"): string {
    const subject = this.path.length === 0 ? whole : `${member} ${describePath(this.path)}`;
    return `${subject} ${this.problem}`;
  }
}

/**
 * What to do with a member that the type lacks. Another version of the code may have added it, and
 * nothing is lost by dropping it if it is null.
 */
export type UnknownMembers = "refuse" | "dropIfNull" | "keep";

const BASE64 = /^[A-Za-z0-9+/]*={0,2}$/;

/** Checks parsed JSON against schemas, and converts it to the values that the types promise. */
export class Schemas {
  constructor(private readonly definitions: Record<string, Schema>) {}

  readResult(schema: Schema, value: unknown): unknown {
    return this.read(schema, value, "keep");
  }

  /** Returns the converted value, and leaves the given one as it is. It throws a `Misfit`. */
  read(given: Schema, value: unknown, unknown: UnknownMembers, depth = 0): unknown {
    const schema = this.resolve(given);
    if (depth >= MOST_DEPTH) {
      throw new Misfit("is nested too deeply");
    } else if (schema.anyOf) {
      return this.#readUnion(schema.anyOf, value, unknown, depth);
    } else if (schema.enum && !schema.enum.includes(value as string)) {
      throw expected(schema.enum.map((each) => JSON.stringify(each)).join(" or "));
    } else if (schema.type === "array" || (!schema.type && Array.isArray(value))) {
      return this.#readArray(schema, value, unknown, depth + 1);
    } else if (schema.type === "object" || (!schema.type && isPlainObject(value))) {
      return this.#readObject(schema, value, unknown, depth + 1);
    }
    return readScalar(schema, value);
  }

  resolve(schema: Schema): Schema {
    return schema.$ref ? this.definitions[schema.$ref.slice(REFERENCE_PREFIX.length)]! : schema;
  }

  /** The schema itself, or each alternative of a union. */
  variantsOf(given: Schema): Schema[] {
    const schema = this.resolve(given);
    return schema.anyOf?.flatMap((each) => this.variantsOf(each)) ?? [schema];
  }

  #readUnion(variants: Schema[], value: unknown, unknown: UnknownMembers, depth: number): unknown {
    if (unknown !== "refuse") {
      // A variant that lacks some members would leave those unconverted, or drop them.
      try {
        return this.#readUnion(variants, value, "refuse", depth);
      } catch (error) {
        if (!(error instanceof Misfit)) {
          throw error;
        }
      }
    }
    const misfits: Misfit[] = [];
    for (const variant of variants) {
      try {
        return this.read(variant, value, unknown, depth);
      } catch (error) {
        if (!(error instanceof Misfit)) {
          throw error;
        }
        misfits.push(error);
      }
    }
    throw closestOf(misfits);
  }

  #readArray(schema: Schema, value: unknown, unknown: UnknownMembers, depth: number): unknown[] {
    const { prefixItems = [], minItems = 0, items = {} } = schema;
    if (!Array.isArray(value)) {
      throw expected("an array");
    } else if (value.length < minItems) {
      throw new Misfit(`needs ${minItems} elements`);
    } else if (!items && value.length > prefixItems.length) {
      throw new Misfit(`may have only ${prefixItems.length} elements`);
    }
    return value.map((element, index) =>
      this.#readPart(prefixItems[index] ?? (items as Schema), element, index, unknown, depth),
    );
  }

  #readObject(schema: Schema, value: unknown, unknown: UnknownMembers, depth: number): unknown {
    const { properties = {}, required = [], additionalProperties = {} } = schema;
    if (!isPlainObject(value)) {
      throw expected("an object");
    }
    // The copy has each member as its own, so assigning to "__proto__" changes no prototype.
    const result = { ...value };
    for (const name in properties) {
      const member = properties[name]!;
      if (!Object.hasOwn(value, name)) {
        if (required.includes(name)) {
          throw at(name, new Misfit("is missing"));
        }
      } else if (value[name] === null && !required.includes(name) && !this.#takesNull(member)) {
        // Java writes an empty Optional as null.
        delete result[name];
      } else {
        result[name] = this.#readPart(member, value[name], name, unknown, depth);
      }
    }
    for (const name of Object.keys(value)) {
      if (Object.hasOwn(properties, name)) {
        continue;
      } else if (schema.propertyNames && !name.match(schema.propertyNames.pattern)) {
        throw at(name, new Misfit("is not a number, as every key here must be"));
      } else if (additionalProperties) {
        result[name] = this.#readPart(additionalProperties, value[name], name, unknown, depth);
      } else if (unknown === "dropIfNull" && value[name] === null) {
        delete result[name];
      } else if (unknown !== "keep") {
        const known = Object.keys(properties).join(", ") || "none";
        throw at(name, new Misfit(`is unknown; the known ones are: ${known}`));
      }
    }
    return result;
  }

  #takesNull(schema: Schema): boolean {
    return this.variantsOf(schema).some(
      (each) => each.type === "null" || !(each.type ?? each.enum),
    );
  }

  #readPart(
    schema: Schema,
    part: unknown,
    step: string | number,
    unknown: UnknownMembers,
    depth: number,
  ): unknown {
    try {
      return this.read(schema, part, unknown, depth);
    } catch (error) {
      throw error instanceof Misfit ? at(step, error) : error;
    }
  }
}

function readScalar({ type, format }: Schema, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) {
    throw new Misfit("is too large for a number");
  }
  switch (type) {
    case "null":
      demand(value === null, "null");
      return format === "undefined" ? undefined : null;
    case "boolean":
      demand(typeof value === "boolean", "true or false");
      return value;
    case "number":
      // JSON.stringify writes numbers up to 1e21 without an exponent.
      if (typeof value === "bigint" && String(Number(value)) !== String(value)) {
        throw new Misfit("has more digits than a number can hold");
      }
      demand(typeof value === "number" || typeof value === "bigint", "a number");
      return Number(value);
    case "integer":
      if (format === "bigint") {
        demand(typeof value === "bigint" || Number.isSafeInteger(value), "a whole number");
        return BigInt(value as number);
      }
      demand(Number.isSafeInteger(value), "a whole number of at most 53 bits");
      return value;
    case "string":
      demand(typeof value === "string", "a string");
      return format === "byte" ? bytesIn(value as string) : value;
    default:
      return value;
  }
}

function bytesIn(text: string): Uint8Array {
  demand(BASE64.test(text) && text.length % 4 === 0, "bytes in base64");
  return new Uint8Array(Buffer.from(text, "base64"));
}

function demand(fits: boolean, kind: string): void {
  if (!fits) {
    throw expected(kind);
  }
}

function expected(kind: string): Misfit {
  return new Misfit(`must be ${kind}`, kind);
}

function at(step: string | number, misfit: Misfit): Misfit {
  misfit.path.unshift(step);
  return misfit;
}

/** The complaint of the variant that came nearest, or else one that lists what would have done. */
function closestOf(misfits: Misfit[]): Misfit {
  const depth = Math.max(0, ...misfits.map((each) => each.path.length));
  const deepest = misfits.filter((each) => each.path.length === depth);
  // A constant in quotes is taken for the member that tells the variants apart.
  const nearest = deepest.find((each) => (depth ? each.expected?.[0] !== '"' : !each.expected));
  if (nearest) {
    return nearest;
  }
  const merged = expected(
    [...new Set(deepest.map((each) => each.expected))].join(" or ") || "absent",
  );
  merged.path.push(...(deepest[0]?.path ?? []));
  return merged;
}
