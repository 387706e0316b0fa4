import ts from "typescript";
import type { Shape } from "../values/shape.js";

/** A generic type may expand for ever, into new types at each level. The rest is not checked. */
const MOST_SHAPES = 2_000;

const ANY: Shape = { kind: "any" };

const PRIMITIVES = [
  [ts.TypeFlags.StringLike, "string"],
  [ts.TypeFlags.NumberLike, "number"],
  [ts.TypeFlags.BigIntLike, "bigint"],
  [ts.TypeFlags.BooleanLike, "boolean"],
  [ts.TypeFlags.Undefined | ts.TypeFlags.Void, "undefined"],
  [ts.TypeFlags.Null, "null"],
] as const;

/** The table of shapes for values that may have any of these types. Its first stands for those. */
export function shapesOf(roots: readonly ts.Type[], checker: ts.TypeChecker): Shape[] {
  const positions = new Map<ts.Type, number>();
  const refer = (type: ts.Type): number => {
    positions.set(type, positions.get(type) ?? positions.size + 1);
    return positions.get(type)!;
  };
  const table: Shape[] = [{ kind: "union", variants: roots.map(refer) }];
  for (const type of positions.keys()) {
    table.push(table.length < MOST_SHAPES ? shapeOf(type, checker, refer) : ANY);
  }
  return table;
}

function shapeOf(type: ts.Type, checker: ts.TypeChecker, refer: (type: ts.Type) => number): Shape {
  const parts = type.isIntersection() ? type.types : [type];
  const [, kind] = PRIMITIVES.find(([flags]) => parts.some((part) => part.flags & flags)) ?? [];
  if (type.isUnion()) {
    const variants = type.types.map((it) =>
      isOfWholeEnum(it, type.types, checker) ? checker.getNumberType() : it,
    );
    return { kind: "union", variants: [...new Set(variants)].map(refer) };
  } else if (isOfWholeEnum(type, [type], checker)) {
    return { kind: "number" };
  } else if (type.isStringLiteral() || type.isNumberLiteral()) {
    return { kind: type.isStringLiteral() ? "string" : "number", only: String(type.value) };
  } else if (type.flags & ts.TypeFlags.BooleanLiteral) {
    return { kind: "boolean", only: checker.typeToString(type) };
  } else if (kind) {
    return { kind };
  } else if (
    !parts.every((part) => part.flags & (ts.TypeFlags.Object | ts.TypeFlags.NonPrimitive))
  ) {
    return ANY;
  }
  return (
    shapeOfBuiltIn(type, checker, refer) ??
    shapeOfMappedBuiltIn(type, checker, refer) ??
    shapeOfObject(type, checker, refer)
  );
}

/** A numeric enum takes any number, such as a combination of flags. A choice of its members does not. */
function isOfWholeEnum(type: ts.Type, variants: ts.Type[], checker: ts.TypeChecker): boolean {
  if (!type.isNumberLiteral() || !(type.flags & ts.TypeFlags.EnumLiteral)) {
    return false;
  }
  const whole = checker.getBaseTypeOfLiteralType(type);
  const present = new Set(variants.map((it) => it.getSymbol()));
  return !whole.isUnion() || whole.types.every((it) => present.has(it.getSymbol()));
}

/** A type such as `Readonly<Map<K, V>>` shows what it is made of only in its members. */
function shapeOfMappedBuiltIn(
  type: ts.Type,
  checker: ts.TypeChecker,
  refer: (type: ts.Type) => number,
): Shape | undefined {
  const method = type.getProperty("forEach") ?? type.getProperty("getTime");
  const owner = method?.declarations?.[0]?.parent;
  const name =
    owner && ts.isInterfaceDeclaration(owner) ? owner.name.text.replace(/^Readonly/, "") : "";
  if (!method || !["Date", "Uint8Array", "Set", "Map"].includes(name)) {
    return undefined;
  } else if (method.flags & ts.SymbolFlags.Optional) {
    return ANY;
  } else if (name === "Date" || name === "Uint8Array") {
    return { kind: name === "Date" ? "Date" : "bytes" };
  }
  const parametersOf = (callable?: ts.Type) =>
    callable?.getCallSignatures()[0]?.parameters.map((it) => checker.getTypeOfSymbol(it)) ?? [];
  const [value, key] = parametersOf(parametersOf(checker.getTypeOfSymbol(method))[0]);
  if (!value || !key) {
    return undefined;
  }
  return name === "Set"
    ? { kind: "Set", elements: refer(value) }
    : { kind: "Map", keys: refer(key), values: refer(value) };
}

function shapeOfBuiltIn(
  type: ts.Type,
  checker: ts.TypeChecker,
  refer: (type: ts.Type) => number,
): Shape | undefined {
  const given = () => checker.getTypeArguments(type as ts.TypeReference);
  if (checker.isArrayLikeType(type)) {
    const fixed = checker.isTupleType(type)
      ? (type as ts.TupleTypeReference).target.fixedLength
      : 0;
    const first = fixed > 0 ? given().slice(0, fixed).map(refer) : [];
    return { kind: "array", first, others: refer(type.getNumberIndexType()!) };
  } else if (!type.getProperties().some((member) => member.flags & ts.SymbolFlags.Method)) {
    return undefined;
  }
  switch (type.getSymbol()?.name.replace(/^Readonly/, "")) {
    case "Date":
      return { kind: "Date" };
    case "Uint8Array":
    case "Buffer":
      return { kind: "bytes" };
    case "Set":
      return given()[0] ? { kind: "Set", elements: refer(given()[0]!) } : ANY;
    case "Map":
      return given()[1]
        ? { kind: "Map", keys: refer(given()[0]!), values: refer(given()[1]!) }
        : ANY;
    default:
      // Several kinds of value have the methods of a type such as Iterable.
      return ANY;
  }
}

function shapeOfObject(
  type: ts.Type,
  checker: ts.TypeChecker,
  refer: (type: ts.Type) => number,
): Shape {
  const members = type.getProperties().filter(({ name }) => !name.startsWith("__@"));
  const others =
    type.getStringIndexType() ?? (members.length ? undefined : type.getNumberIndexType());
  if (members.length === 0 && (!others || others.flags & ts.TypeFlags.Any)) {
    return ANY;
  }
  return {
    kind: "object",
    members: Object.fromEntries(members.map((it) => [it.name, refer(checker.getTypeOfSymbol(it))])),
    required: members.filter((it) => !(it.flags & ts.SymbolFlags.Optional)).map((it) => it.name),
    ...(others && { others: refer(others) }),
    ...(others && !type.getStringIndexType() && { mayBeArray: true }),
  };
}
