import { parseJson, RoundedFraction, WholeDecimal } from "./decode.js";
import { describePath, isPlainObject, MOST_DEPTH } from "./encode.js";
import { setMember } from "./fit.js";

/** The part of JSON Schema that the build makes from TypeScript's types. `{}` is any JSON. */
export interface Schema {
  type?: "null" | "boolean" | "number" | "integer" | "string" | "array" | "object";
  /** Says which JavaScript value the JSON stands for, where that is not the usual one. */
  format?: "bigint" | "byte" | "undefined";
  enum?: (string | number | boolean)[];
  /** The only value of a `bigint` literal, which `enum` could not hold. */
  "x-digits"?: string;
  /** For an object: the JSON of each member's `@ifAbsent`. */
  "x-if-absent"?: Record<string, string>;
  anyOf?: Schema[];
  $ref?: string;
  prefixItems?: Schema[];
  minItems?: number;
  maxItems?: number;
  items?: Schema | false;
  properties?: Record<string, Schema>;
  required?: string[];
  patternProperties?: Record<string, Schema>;
  additionalProperties?: Schema | false;
  propertyNames?: { pattern: string };
}

export const REFERENCE_PREFIX = "#/components/schemas/";

/** A value does not fit its schema. It is no `Error`, since a union may throw many. */
export class Misfit {
  /** @param expected is given if the value is of another kind altogether, or another variant */
  constructor(
    readonly problem: string,
    readonly expected?: string,
    readonly path: readonly (string | number)[] = [],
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

/** What becomes of an optional member that is absent, and has an `@ifAbsent`. */
type AbsentMembers = "stayAbsent" | "getDefaults" | "becomeNull" | "loseMarks";

const BASE64 = /^[A-Za-z0-9+/]*={0,2}$/;

/** Checks parsed JSON against schemas, and converts it to the values that the types promise. */
export class Schemas {
  constructor(private readonly definitions: Record<string, Schema>) {}

  readResult(schema: Schema, value: unknown): unknown {
    return this.read(schema, value, "keep");
  }

  /** Returns the converted value, and leaves the given one as it is. It throws a `Misfit`. */
  read(schema: Schema, value: unknown, unknown: UnknownMembers): unknown {
    const absent = unknown === "dropIfNull" ? "getDefaults" : "stayAbsent";
    return new Reading(this, absent).read(schema, value, unknown, 0);
  }

  /**
   * Changes parsed arguments that fit the schema, so that they do not pass for those of earlier code.
   * Each optional member that would get its default becomes null, which is read as absent. One that
   * takes null stays absent, and gets a null beside it under its name and {@link ABSENT}.
   */
  markAbsentMembers(schema: Schema, value: unknown): void {
    copyAddedNulls(new Reading(this, "becomeNull").read(schema, value, "dropIfNull", 0), value);
  }

  /** Gives a sender its own arguments back, without what {@link markAbsentMembers} has added. */
  readReturned(schema: Schema, value: unknown): unknown {
    return new Reading(this, "loseMarks").read(schema, value, "keep", 0);
  }

  resolve(schema: Schema): Schema {
    return schema.$ref ? this.definitions[schema.$ref.slice(REFERENCE_PREFIX.length)]! : schema;
  }

  /** The schema itself, or each alternative of a union. */
  variantsOf(given: Schema): Schema[] {
    const schema = this.resolve(given);
    return schema.anyOf?.flatMap((each) => this.variantsOf(each)) ?? [schema];
  }
}

/** Code that does not know this mark drops it, as it does any unknown member that is null. */
const ABSENT = "?";

type Verdict = Misfit | { converted: unknown; roundings: number };

/** The reading of one value. */
class Reading {
  /** How many whole numbers beyond 2^53 have become a `number` so far. */
  #roundings = 0;

  /** Without these, each variant of a recursive union would read all that lies below it again. */
  #verdicts: Map<string, Map<unknown, Verdict>> | undefined;

  constructor(
    private readonly schemas: Schemas,
    private readonly absent: AbsentMembers,
  ) {}

  read(schema: Schema, value: unknown, unknown: UnknownMembers, depth: number): unknown {
    if (depth >= MOST_DEPTH) {
      throw new Misfit("is nested too deeply");
    } else if (schema.$ref) {
      return typeof value === "object" && value !== null
        ? this.#readOnce(schema, value, unknown, depth)
        : this.read(this.schemas.resolve(schema), value, unknown, depth);
    } else if (schema.anyOf) {
      return this.#readUnion(schema.anyOf, value, unknown, depth);
    } else if (schema.enum && !schema.enum.includes(value as string)) {
      throw expected(schema.enum.map((each) => JSON.stringify(each)).join(" or "));
    } else if (schema.type === "array" || (!schema.type && Array.isArray(value))) {
      return this.#readArray(schema, value, unknown, depth + 1);
    } else if (schema.type === "object" || (!schema.type && isPlainObject(value))) {
      return this.#readObject(schema, value, unknown, depth + 1);
    }
    const scalar = readScalar(schema, value);
    const isLong = typeof value === "bigint" || value instanceof WholeDecimal;
    this.#roundings += Number(isLong && typeof scalar === "number");
    return scalar;
  }

  #readOnce(reference: Schema, value: object, unknown: UnknownMembers, depth: number): unknown {
    const key = unknown + reference.$ref;
    const verdicts = this.#verdicts?.get(key) ?? new Map<unknown, Verdict>();
    (this.#verdicts ??= new Map()).set(key, verdicts);
    const before = this.#roundings;
    let verdict = verdicts.get(value);
    try {
      verdict ??= {
        converted: this.read(this.schemas.resolve(reference), value, unknown, depth),
        roundings: this.#roundings - before,
      };
    } catch (error) {
      verdict = misfitIn(error);
    }
    verdicts.set(value, verdict);
    if (verdict instanceof Misfit) {
      throw verdict;
    }
    this.#roundings = before + verdict.roundings;
    return verdict.converted;
  }

  /** Takes the first of the variants that fit with the fewest roundings. */
  #readUnion(variants: Schema[], value: unknown, unknown: UnknownMembers, depth: number): unknown {
    if (unknown !== "refuse") {
      // A variant that lacks some members would leave those unconverted, or drop them.
      try {
        return this.#readUnion(variants, value, "refuse", depth);
      } catch (error) {
        misfitIn(error);
      }
    }
    const before = this.#roundings;
    const misfits: Misfit[] = [];
    let best: Exclude<Verdict, Misfit> | undefined;
    for (let i = 0; i < variants.length && best?.roundings !== 0; i++) {
      try {
        const converted = this.read(variants[i]!, value, unknown, depth);
        const roundings = this.#roundings - before;
        best = best && best.roundings <= roundings ? best : { converted, roundings };
      } catch (error) {
        misfits.push(misfitIn(error));
      }
      this.#roundings = before;
    }
    if (best === undefined) {
      throw closestOf(misfits);
    }
    this.#roundings += best.roundings;
    return best.converted;
  }

  #readArray(schema: Schema, value: unknown, unknown: UnknownMembers, depth: number): unknown[] {
    const { prefixItems = [], minItems = 0, items = {} } = schema;
    const { maxItems = items ? Infinity : prefixItems.length } = schema;
    if (!Array.isArray(value)) {
      throw expected("an array");
    } else if (value.length < minItems) {
      throw new Misfit(`needs ${minItems} elements`);
    } else if (value.length > maxItems) {
      throw new Misfit(`may have only ${maxItems} elements`);
    }
    return value.map((element, index) =>
      this.#readPart(prefixItems[index] ?? (items as Schema), element, index, unknown, depth),
    );
  }

  #readObject(schema: Schema, value: unknown, unknown: UnknownMembers, depth: number): unknown {
    const { properties = {}, required = [] } = schema;
    if (!isPlainObject(value)) {
      throw expected("an object");
    }
    // The copy has each member as its own, so assigning to "__proto__" changes no prototype.
    const result = { ...value };
    const isMarked = (name: string) =>
      (this.absent === "getDefaults" || this.absent === "loseMarks") &&
      Object.hasOwn(properties, name) &&
      !Object.hasOwn(properties, name + ABSENT) &&
      value[name + ABSENT] === null;
    for (const name in properties) {
      const member = properties[name]!;
      if (!Object.hasOwn(value, name)) {
        const isRequired = required.includes(name);
        const takesDefault = isRequired
          ? unknown === "dropIfNull"
          : this.#mindsDefaults() && "x-if-absent" in schema && !isMarked(name);
        const initial = takesDefault ? initialOf(schema, name) : undefined;
        if (initial !== undefined && !isRequired && this.absent === "becomeNull") {
          setMember(result, this.#takesNull(member) ? name + ABSENT : name, null);
        } else if (initial !== undefined) {
          setMember(result, name, this.#readPart(member, initial, name, unknown, depth));
        } else if (isRequired) {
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
      } else if (name.endsWith(ABSENT) && isMarked(name.slice(0, -ABSENT.length))) {
        delete result[name];
        continue;
      } else if (schema.propertyNames && !name.match(schema.propertyNames.pattern)) {
        throw at(name, new Misfit("is not a number, as every key here must be"));
      }
      const others = schemasOfOther(schema, name);
      if (others.length > 0) {
        for (const other of others.reverse()) {
          result[name] = this.#readPart(other, value[name], name, unknown, depth);
        }
      } else if (unknown === "dropIfNull" && value[name] === null) {
        delete result[name];
      } else if (unknown !== "keep") {
        const known = Object.keys(properties).join(", ") || "none";
        throw at(name, new Misfit(`is unknown; the known ones are: ${known}`));
      }
    }
    return result;
  }

  #mindsDefaults(): boolean {
    return this.absent === "getDefaults" || this.absent === "becomeNull";
  }

  #takesNull(schema: Schema): boolean {
    return this.schemas
      .variantsOf(schema)
      .some((each) => each.type === "null" || !(each.type ?? each.enum));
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

function copyAddedNulls(from: unknown, to: unknown): void {
  if (Array.isArray(from) && Array.isArray(to)) {
    from.forEach((element, index) => copyAddedNulls(element, to[index]));
  } else if (isPlainObject(from) && isPlainObject(to)) {
    for (const [name, part] of Object.entries(from)) {
      if (Object.hasOwn(to, name)) {
        copyAddedNulls(part, to[name]);
      } else if (part === null) {
        setMember(to, name, null);
      }
    }
  }
}

/** What a member is in arguments that earlier code has sent without it. */
function initialOf({ "x-if-absent": texts = {} }: Schema, name: string): unknown {
  return Object.hasOwn(texts, name) ? parseJson(texts[name]!) : undefined;
}

/** All that a member must fit which is not among the `properties`. The narrowest comes first. */
export function schemasOfOther(schema: Schema, name: string): Schema[] {
  const { patternProperties = {}, additionalProperties = {} } = schema;
  const matching = Object.entries(patternProperties).flatMap(([pattern, member]) =>
    name.match(pattern) ? [member] : [],
  );
  return additionalProperties ? [...matching, additionalProperties] : matching;
}

function readScalar({ type, format, "x-digits": digits }: Schema, given: unknown): unknown {
  const value = formFor(type, given);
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
      if (typeof value === "bigint" && !spellsNumber(value)) {
        throw new Misfit("has more digits than a number can hold");
      }
      demand(typeof value === "number" || typeof value === "bigint", "a number");
      return Number(value);
    case "integer":
      if (format === "bigint") {
        demand(typeof value === "bigint" || Number.isSafeInteger(value), "a whole number");
        demand(digits === undefined || BigInt(digits) === BigInt(value as number), `${digits}`);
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

function formFor(type: Schema["type"], given: unknown): unknown {
  if (given instanceof WholeDecimal) {
    return type === "number" ? Number(given.exact) : given.exact;
  }
  return given instanceof RoundedFraction && type !== "integer" ? given.nearest : given;
}

/** JSON.stringify writes a `number` below 1e21 without an exponent, and our client with its exact digits. */
function spellsNumber(value: bigint): boolean {
  const nearest = Number(value);
  return (
    Math.abs(nearest) < 1e21 && (String(nearest) === String(value) || BigInt(nearest) === value)
  );
}

/** Throws any other error on. */
function misfitIn(error: unknown): Misfit {
  if (!(error instanceof Misfit)) {
    throw error;
  }
  return error;
}

export function isBase64(text: string): boolean {
  return BASE64.test(text) && text.length % 4 === 0;
}

function bytesIn(text: string): Uint8Array {
  demand(isBase64(text), "bytes in base64");
  return new Uint8Array(Buffer.from(text, "base64"));
}

function demand(fits: boolean, kind: string): void {
  if (!fits) {
    throw expected(kind);
  }
}

function expected(kind: string, path?: Misfit["path"]): Misfit {
  return new Misfit(`must be ${kind}`, kind, path);
}

function at(step: string | number, misfit: Misfit): Misfit {
  return new Misfit(misfit.problem, misfit.expected, [step, ...misfit.path]);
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
  const kinds = new Set(deepest.map((each) => each.expected));
  return expected([...kinds].join(" or ") || "absent", deepest[0]?.path);
}
