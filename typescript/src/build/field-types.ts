import { createHash } from "node:crypto";
import ts from "typescript";
import type { FieldDescription } from "../manifest.js";
import { literalPattern } from "./key-patterns.js";
import { shapesOf } from "./type-shapes.js";

interface Declaration {
  /** The first letter of cell, map or log. */
  kind: string;
  /** Undefined if the name may be any string. */
  name: { pattern: string; isConstant: boolean } | undefined;
  type: ts.Type;
}

/** Finds the cells, maps and logs that a class and its parents declare, if their names can be told. */
export function fieldsOf(
  instance: ts.Type,
  base: ts.Type,
  checker: ts.TypeChecker,
): FieldDescription[] {
  const found: Declaration[] = [];
  const visit = (node: ts.Node): void => {
    if (ts.isCallExpression(node) && ts.isPropertyAccessExpression(node.expression)) {
      const kind = node.expression.name.text;
      const isOurs =
        ["cell", "map", "log"].includes(kind) &&
        base
          .getProperty(kind)!
          .declarations!.some((it) => it === checker.getResolvedSignature(node)?.declaration);
      if (isOurs) {
        const name = nameOf(node.arguments[0]!, checker);
        found.push({ kind: kind[0]!, name, type: valueTypeOf(node, instance, checker) });
      }
    }
    ts.forEachChild(node, visit);
  };
  new Set(classesOf(instance)).forEach(visit);
  return [...typesByPattern(found)].map(([pattern, types]) => {
    const shapes = shapesOf(types, checker);
    const fingerprint = createHash("sha256")
      .update(JSON.stringify(shapes))
      .digest()
      .readUIntBE(0, 6);
    return { pattern, shapes, fingerprint };
  });
}

/** A template does not cover a constant name, but may cover one that could not be told. */
function typesByPattern(declarations: Declaration[]): Map<string, ts.Type[]> {
  const types = new Map<string, ts.Type[]>();
  for (const { kind, name, type } of declarations) {
    if (name) {
      const rivals = name.isConstant ? [] : declarations.filter((it) => it.kind === kind);
      const taken = rivals.map((it) => (it.name?.isConstant ? `(?!(?:${it.name.pattern})$)` : ""));
      const unnamed = rivals.filter((it) => !it.name).map((it) => it.type);
      const pattern = `^${kind}${taken.join("")}(?:${name.pattern})$`;
      types.set(pattern, [...(types.get(pattern) ?? unnamed), type]);
    }
  }
  return types;
}

function classesOf(type: ts.Type): ts.Node[] {
  const target = ((type as ts.TypeReference).target ?? type) as ts.Type;
  const above = type.isIntersection() ? type.types : (target.getBaseTypes() ?? []);
  return [
    ...(type.getSymbol()?.declarations ?? []).filter(ts.isClassLike),
    ...above.flatMap(classesOf),
  ];
}

function nameOf(name: ts.Expression, checker: ts.TypeChecker): Declaration["name"] {
  const type = checker.getTypeAtLocation(name);
  const constants = type.isUnion() ? type.types : [type];
  if (constants.every((each) => each.isStringLiteral())) {
    const pattern = constants.map((each) => literalPattern(each.value)).join("|");
    return { pattern, isConstant: true };
  } else if (ts.isTemplateExpression(name)) {
    const texts = [name.head.text, ...name.templateSpans.map((span) => span.literal.text)];
    const pattern = texts.map(literalPattern).join("[^]*");
    return texts.some(Boolean) ? { pattern, isConstant: false } : undefined;
  }
  return undefined;
}

/** A generic parent's type argument shows only in the member to which the call is assigned. */
function valueTypeOf(call: ts.CallExpression, instance: ts.Type, checker: ts.TypeChecker): ts.Type {
  const { parent } = call;
  const holder = ts.isBinaryExpression(parent)
    ? checker.getSymbolAtLocation(parent.left)?.valueDeclaration
    : parent;
  const member = holder && instance.getProperties().find((it) => it.valueDeclaration === holder);
  const returned = checker.getTypeAtLocation(call);
  const held = member && checker.getTypeOfSymbol(member);
  const field = held && held.getSymbol() === returned.getSymbol() ? held : returned;
  return checker.getTypeArguments(field as ts.TypeReference)[0]!;
}
