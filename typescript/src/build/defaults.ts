// A member's default is declared in a comment before it: /** @ifAbsent 0 */. The compiler's own reader
// of such tags misses one that follows other code on its line, so this looks at the comments itself.

import ts from "typescript";
import { parseJson } from "../values/decode.js";
import { Contradiction, notesFor } from "../values/fit.js";
import type { Shape } from "../values/shape.js";
import { BuildProblem } from "./problem.js";

const TAG = /@ifAbsent\b(.*?)(?:\*\/)?$/m;

/** The text of a member's `@ifAbsent`, which is JSON or `undefined`. */
export function ifAbsentOf(member: ts.Symbol): string | undefined {
  return taggedDeclarationOf(member)?.text;
}

/** @param shape the position of the member's type in the table */
export function requireFittingDefault(member: ts.Symbol, shape: number, table: Shape[]): void {
  const { declaration, text } = taggedDeclarationOf(member)!;
  const value = text === "undefined" ? undefined : parseJson(text);
  const why = notesFor(value, table.with(0, { kind: "union", options: [shape] }));
  if (why instanceof Contradiction) {
    throw BuildProblem.at(
      declaration,
      `the @ifAbsent of '${member.name}' is not of its type: ${why}. What JSON cannot say needs a migration`,
    );
  }
}

/** A tag that stands anywhere but before a member would be passed over, or go to the wrong one. */
export function requireAttachedDefaults(file: ts.SourceFile): void {
  const visit = (node: ts.Node): void => {
    const isMember =
      ts.isPropertySignature(node) ||
      ts.isPropertyDeclaration(node) ||
      ts.isObjectLiteralElement(node);
    const trailing = ts.getTrailingCommentRanges(file.text, node.pos)?.at(-1);
    const endsAnotherLine = trailing && tagIn(file, trailing) && isAtEndOfLine(file, trailing);
    if (node.pos !== node.parent.pos && (endsAnotherLine || (!isMember && tagBefore(node)))) {
      throw BuildProblem.at(node, "@ifAbsent belongs directly before a member of a stored type");
    }
    node
      .getChildren()
      .flatMap((child) => (child.kind === ts.SyntaxKind.SyntaxList ? child.getChildren() : [child]))
      .filter((child) => !ts.isJSDoc(child))
      .forEach(visit);
  };
  if (file.text.includes("@ifAbsent")) {
    file.statements.forEach(visit);
  }
}

function taggedDeclarationOf(member: ts.Symbol) {
  const declaration = member.declarations?.find((each) => each.pos >= 0 && tagBefore(each));
  if (!declaration) {
    return undefined;
  }
  const text = tagBefore(declaration)![1]!.trim();
  const mappings = mappingsOf(member);
  // In a type such as Partial<Item>, a member's absence says something, and has to stay.
  const isMadeOptional =
    member.flags & ts.SymbolFlags.Optional &&
    (!(declaration as ts.PropertySignature).questionToken ||
      mappings.some(({ questionToken: it }) => it && it.kind !== ts.SyntaxKind.MinusToken));
  if (!mappings.every(keepsValues)) {
    if (text !== "undefined" && !isMadeOptional && mappings.every(mayKeepValues)) {
      throw BuildProblem.at(
        declaration,
        `a mapped type changes '${member.name}', so its @ifAbsent may not apply there. Write that type out`,
      );
    }
    return undefined;
  }
  try {
    if (text !== "undefined") {
      parseJson(text);
    }
    return { declaration, text: isMadeOptional ? "undefined" : text };
  } catch {
    throw BuildProblem.at(
      declaration,
      'the rest of the line after @ifAbsent must be JSON, such as 0, "new" or [], or else undefined',
    );
  }
}

/** What the compiler notes of a mapped type's member. It has no public way to ask for that. */
interface MappedMember extends ts.Symbol {
  links?: { mappedType?: { declaration: ts.MappedTypeNode }; syntheticOrigin?: ts.Symbol };
}

/** The mapped types through which a member has come. */
function mappingsOf({ links }: MappedMember): ts.MappedTypeNode[] {
  return [
    ...(links?.mappedType ? [links.mappedType.declaration] : []),
    ...(links?.syntheticOrigin ? mappingsOf(links.syntheticOrigin) : []),
  ];
}

/** A mapped type whose members' type does not mention their key holds other values under it. */
function mayKeepValues({ type: value, typeParameter: key }: ts.MappedTypeNode): boolean {
  const mentionsKey = (node: ts.Node): boolean =>
    (ts.isIdentifier(node) && node.text === key.name.text) ||
    Boolean(node.forEachChild(mentionsKey));
  return value !== undefined && mentionsKey(value);
}

/** Only a mapped type whose members are exactly `T[K]` is known to hold the same values as `T`. */
function keepsValues({ type: value, typeParameter: key }: ts.MappedTypeNode): boolean {
  return (
    value !== undefined &&
    ts.isIndexedAccessTypeNode(value) &&
    value.indexType.getText() === key.name.text &&
    value.objectType.getText() === ownerOfKeys(key)?.getText()
  );
}

/** The `T` of `K in keyof T`, or of `P in K` where `K extends keyof T`. */
function ownerOfKeys({ constraint }: ts.TypeParameterDeclaration): ts.TypeNode | undefined {
  if (!constraint || ts.isTypeOperatorNode(constraint)) {
    return constraint?.type;
  }
  for (let scope: ts.Node = constraint; !ts.isSourceFile(scope); scope = scope.parent) {
    const { typeParameters } = scope as Partial<ts.TypeAliasDeclaration>;
    const parameter = typeParameters?.find(({ name }) => name.text === constraint.getText());
    if (parameter) {
      return ownerOfKeys(parameter);
    }
  }
  return undefined;
}

function tagBefore(node: ts.Node): RegExpExecArray | undefined {
  const file = node.getSourceFile();
  return [ts.getTrailingCommentRanges, ts.getLeadingCommentRanges]
    .flatMap((find) => find(file.text, node.pos) ?? [])
    .map((comment) => tagIn(file, comment))
    .find((tag) => tag !== undefined);
}

function tagIn(file: ts.SourceFile, { pos, end }: ts.CommentRange): RegExpExecArray | undefined {
  const comment = file.text.slice(pos, end);
  return (comment.startsWith("/*") && TAG.exec(comment)) || undefined;
}

function isAtEndOfLine(file: ts.SourceFile, { end }: ts.CommentRange): boolean {
  return file.text.slice(end, file.getLineEndOfPosition(end)).trim() === "";
}
