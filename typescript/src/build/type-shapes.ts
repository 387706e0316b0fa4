import ts from "typescript";
import type { Member, Shape } from "../values/shape.js";
import { ifAbsentOf, requireFittingDefault } from "./defaults.js";

/** A generic type may expand for ever, into new types at each level. The rest is not checked. */
const MOST_SHAPES = 2_000;

const ANY: Shape = { kind: "any" };
const ABSENT = ts.TypeFlags.Undefined | ts.TypeFlags.Void;

const PRIMITIVES = [
  [ts.TypeFlags.StringLike, "string"],
  [ts.TypeFlags.NumberLike, "number"],
  [ts.TypeFlags.BigIntLike, "bigint"],
  [ts.TypeFlags.BooleanLike, "boolean"],
  [ABSENT, "undefined"],
  [ts.TypeFlags.Null, "null"],
] as const;

/** The arguments that a class gives to the type parameters of its parents. */
export type TypeArguments = ReadonlyMap<ts.Type, ts.Type>;

/** A type, or the union of several. */
type Subject = ts.Type | readonly ts.Type[];

/** The table of shapes for values that may have any of some types. */
export class ShapeTable {
  readonly shapes: Shape[] = [];

  /** Whether some part has a type that depends on a parameter, and so is not checked. */
  isGeneric = false;

  readonly #positions = new Map<Subject, number>();
  readonly #defaults: [member: ts.Symbol, shape: number][] = [];

  constructor(
    roots: readonly ts.Type[],
    private readonly checker: ts.TypeChecker,
    private readonly given: TypeArguments = new Map(),
  ) {
    this.#refer(roots);
    for (const subject of this.#positions.keys()) {
      this.shapes.push(this.shapes.length < MOST_SHAPES ? this.#shapeOf(subject) : ANY);
    }
    this.#defaults.forEach(([member, shape]) => requireFittingDefault(member, shape, this.shapes));
  }

  #refer(subject: Subject): number {
    const known = "flags" in subject ? this.#resolve(subject) : subject;
    this.#positions.set(known, this.#positions.get(known) ?? this.#positions.size);
    return this.#positions.get(known)!;
  }

  #resolve(type: ts.Type): ts.Type {
    const argument = this.given.get(type);
    return argument && argument !== type ? this.#resolve(argument) : type;
  }

  #optionsOf(given: ts.Type): ts.Type[] {
    const type = this.#resolve(given);
    return type.isUnion() ? type.types.flatMap((each) => this.#optionsOf(each)) : [type];
  }

  #shapeOf(type: Subject): Shape {
    if (!("flags" in type)) {
      return { kind: "union", options: type.map((each) => this.#refer(each)) };
    }
    const parts = type.isIntersection() ? type.types : [type];
    const [, name] = PRIMITIVES.find(([flags]) => parts.some((part) => part.flags & flags)) ?? [];
    if (type.flags & ts.TypeFlags.Boolean) {
      return { kind: "scalar", name: "boolean" };
    } else if (type.isUnion()) {
      return this.#ofUnion(type.types);
    } else if (type.flags & ts.TypeFlags.Never) {
      return { kind: "union", options: [] };
    } else if (type.isStringLiteral()) {
      const label = nameInEnum(type);
      return {
        kind: "constant",
        scalar: "string",
        stored: type.value,
        name: type.value,
        ...(label && { label }),
      };
    } else if (type.isNumberLiteral()) {
      return this.#ofNumber(type);
    } else if (type.flags & ts.TypeFlags.BooleanLiteral) {
      const stored = this.checker.typeToString(type);
      return { kind: "constant", scalar: "boolean", stored, name: stored };
    } else if (name) {
      return { kind: "scalar", name };
    } else if (parts.some((part) => part.flags & ts.TypeFlags.Instantiable)) {
      this.isGeneric = true;
      return ANY;
    } else if (
      !parts.every((part) => part.flags & (ts.TypeFlags.Object | ts.TypeFlags.NonPrimitive))
    ) {
      return ANY;
    }
    return this.#ofBuiltIn(type) ?? this.#ofMappedBuiltIn(type) ?? this.#ofObject(type);
  }

  #ofUnion(types: readonly ts.Type[]): Shape {
    const isBoolean = (type: ts.Type) => Boolean(type.flags & ts.TypeFlags.BooleanLiteral);
    const options =
      types.filter(isBoolean).length > 1
        ? [...types.filter((type) => !isBoolean(type)), this.checker.getBooleanType()]
        : types;
    return {
      kind: "union",
      options: options.map((type) => this.#refer(type)),
      ...(this.#hasWholeEnum(types) && { takesAnyNumber: true }),
    };
  }

  #ofNumber(type: ts.NumberLiteralType): Shape {
    const stored = String(type.value);
    return { kind: "constant", scalar: "number", stored, name: nameInEnum(type) ?? stored };
  }

  /** A numeric enum takes any number, such as a combination of flags. A choice of its members does not. */
  #hasWholeEnum(types: readonly ts.Type[]): boolean {
    const present = new Set(types.map((type) => type.getSymbol()));
    const enums = types
      .filter((type) => type.isNumberLiteral() && type.flags & ts.TypeFlags.EnumLiteral)
      .map((type) => this.checker.getBaseTypeOfLiteralType(type));
    return [...new Set(enums)].some(
      (whole) => !whole.isUnion() || whole.types.every((type) => present.has(type.getSymbol())),
    );
  }

  /** A type such as `Readonly<Map<K, V>>` shows what it is made of only in its members. */
  #ofMappedBuiltIn(type: ts.Type): Shape | undefined {
    const method = type.getProperty("forEach") ?? type.getProperty("getTime");
    const owner = method?.declarations?.[0]?.parent;
    const name =
      owner && ts.isInterfaceDeclaration(owner) ? owner.name.text.replace(/^Readonly/, "") : "";
    if (!method || !["Date", "Uint8Array", "Set", "Map"].includes(name)) {
      return undefined;
    } else if (method.flags & ts.SymbolFlags.Optional) {
      return ANY;
    } else if (name === "Date" || name === "Uint8Array") {
      return { kind: "scalar", name: name === "Date" ? "Date" : "bytes" };
    }
    const parametersOf = (callable?: ts.Type) =>
      callable?.getCallSignatures()[0]?.parameters.map((it) => this.checker.getTypeOfSymbol(it)) ??
      [];
    const [value, key] = parametersOf(parametersOf(this.checker.getTypeOfSymbol(method))[0]);
    if (!value || !key) {
      return undefined;
    }
    return name === "Set" ? this.#container("Set", [value]) : this.#container("Map", [key, value]);
  }

  #ofBuiltIn(type: ts.Type): Shape | undefined {
    const given = () => this.checker.getTypeArguments(type as ts.TypeReference);
    if (this.checker.isTupleType(type)) {
      const { fixedLength, minLength, elementFlags } = (type as ts.TupleTypeReference).target;
      const rest = given().slice(fixedLength, elementFlags.length);
      return this.#container("array", [...given().slice(0, fixedLength), rest], minLength);
    } else if (this.checker.isArrayLikeType(type)) {
      return this.#container("array", [type.getNumberIndexType()!]);
    } else if (!type.getProperties().some((member) => member.flags & ts.SymbolFlags.Method)) {
      return undefined;
    }
    switch (type.getSymbol()?.name.replace(/^Readonly/, "")) {
      case "Date":
        return { kind: "scalar", name: "Date" };
      case "Uint8Array":
      case "Buffer":
        return { kind: "scalar", name: "bytes" };
      case "Set":
        return given()[0] ? this.#container("Set", given().slice(0, 1)) : ANY;
      case "Map":
        return given()[1] ? this.#container("Map", given().slice(0, 2)) : ANY;
      default:
        // Several kinds of value have the methods of a type such as Iterable.
        return ANY;
    }
  }

  #container(name: "array" | "Set" | "Map", parts: readonly Subject[], required = 0): Shape {
    return { kind: "container", name, parts: parts.map((part) => this.#refer(part)), required };
  }

  #ofObject(type: ts.Type): Shape {
    const members = type.getProperties().filter(({ name }) => !name.startsWith("__@"));
    const others =
      type.getStringIndexType() ?? (members.length ? undefined : type.getNumberIndexType());
    if (members.length === 0 && (!others || others.flags & ts.TypeFlags.Any)) {
      // A mapped type such as Partial<T> has no members until T is known.
      this.isGeneric ||=
        type.aliasTypeArguments?.some((it) => it.flags & ts.TypeFlags.Instantiable) ?? false;
      return ANY;
    }
    return {
      kind: "struct",
      members: Object.fromEntries(
        members.map((it) => [it.name, { ...this.#ofMember(it), ...labelOf(it) }]),
      ),
      others: others ? this.#refer(others) : null,
      ...(others && !type.getStringIndexType() && { mayBeArray: true }),
    };
  }

  #ofMember(member: ts.Symbol): Member {
    const type = this.checker.getTypeOfSymbol(member);
    const mayBeAbsent =
      ABSENT | ts.TypeFlags.Any | ts.TypeFlags.Unknown | ts.TypeFlags.Instantiable;
    const isOptional =
      Boolean(member.flags & ts.SymbolFlags.Optional) ||
      this.#optionsOf(type).some((option) => option.flags & mayBeAbsent);
    const initial = ifAbsentOf(member);
    if (initial === undefined) {
      return { shape: this.#refer(type), ifAbsent: isOptional ? "IMPLIED" : "UNKNOWN", isOptional };
    }
    this.#defaults.push([member, this.#refer(type)]);
    // With a default, it also reads what was stored while it was optional.
    const shape = this.#refer([type, this.checker.getUndefinedType()]);
    return { shape, ifAbsent: "DECLARED", isOptional, ...(initial !== "undefined" && { initial }) };
  }
}

/** The compiler notes the type that names a mapped or computed member, but has no public way to ask. */
function labelOf(member: ts.Symbol & { links?: { nameType?: ts.Type } }): { label?: string } {
  const key = member.links?.nameType;
  const label = key?.isLiteral() && nameInEnum(key);
  return label ? { label } : {};
}

function nameInEnum(type: ts.LiteralType): string | undefined {
  const symbol = type.getSymbol();
  // The type of an enum's only constant is the enum itself.
  return [...(symbol?.exports?.values() ?? [])][0]?.name ?? symbol?.name;
}
