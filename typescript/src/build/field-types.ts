import { createHash } from "node:crypto";
import ts from "typescript";
import type { FieldDescription } from "../manifest.js";
import { literalPattern } from "./key-patterns.js";
import { shapesOf } from "./type-shapes.js";

/** Finds the cells, maps and logs that a class and its parents declare, if their names can be told. */
export function fieldsOf(
  instance: ts.Type,
  base: ts.Type,
  checker: ts.TypeChecker,
): FieldDescription[] {
  const found = new Map<string, ts.Type[]>();
  const visit = (node: ts.Node): void => {
    if (ts.isCallExpression(node) && ts.isPropertyAccessExpression(node.expression)) {
      const kind = node.expression.name.text;
      const isOurs =
        ["cell", "map", "log"].includes(kind) &&
        base
          .getProperty(kind)!
          .declarations!.some((it) => it === checker.getResolvedSignature(node)?.declaration);
      const name = isOurs ? patternOf(node.arguments[0]!, checker) : undefined;
      if (name !== undefined) {
        const pattern = `^${kind[0]}(?:${name})$`;
        found.set(pattern, [...(found.get(pattern) ?? []), valueTypeOf(node, instance, checker)]);
      }
    }
    ts.forEachChild(node, visit);
  };
  new Set(classesOf(instance)).forEach(visit);
  return [...found].map(([pattern, types]) => {
    const shapes = shapesOf(types, checker);
    const fingerprint = createHash("sha256")
      .update(JSON.stringify(shapes))
      .digest()
      .readUIntBE(0, 6);
    return { pattern, shapes, fingerprint };
  });
}

function classesOf(type: ts.Type): ts.Node[] {
  const target = ((type as ts.TypeReference).target ?? type) as ts.Type;
  const above = type.isIntersection() ? type.types : (target.getBaseTypes() ?? []);
  return [
    ...(type.getSymbol()?.declarations ?? []).filter(ts.isClassLike),
    ...above.flatMap(classesOf),
  ];
}

function patternOf(name: ts.Expression, checker: ts.TypeChecker): string | undefined {
  const type = checker.getTypeAtLocation(name);
  const constants = type.isUnion() ? type.types : [type];
  if (constants.every((each) => each.isStringLiteral())) {
    return constants.map((each) => literalPattern(each.value)).join("|");
  } else if (ts.isTemplateExpression(name)) {
    const texts = [name.head.text, ...name.templateSpans.map((span) => span.literal.text)];
    return texts.some(Boolean) ? texts.map(literalPattern).join("[^]*") : undefined;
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
