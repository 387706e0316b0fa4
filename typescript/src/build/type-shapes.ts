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
    return { kind: "union", variants: type.types.map(refer) };
  } else if (type.isStringLiteral() || type.isNumberLiteral()) {
    return { kind: type.isStringLiteral() ? "string" : "number", only: String(type.value) };
  } else if (type.flags & ts.TypeFlags.BooleanLiteral) {
    return { kind: "boolean", only: checker.typeToString(type) };
  } else if (kind) {
    return { kind };
  } else if (!parts.every((part) => part.flags & ts.TypeFlags.Object)) {
    return ANY;
  }
  return shapeOfBuiltIn(type, checker, refer) ?? shapeOfObject(type, checker, refer);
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
  };
}
