// A compiled package's declarations show no types of private members, and so may hide fields.

import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import path from "node:path";
import ts from "typescript";
import type { Place } from "../manifest.js";

/** A declared member whose type gives such fields by their names. It has no value. */
export const STORES = "~stores";

const DECLARES_FIELD = /\bthis\s*\.\s*(cell|map|log)\s*\(/;

/**
 * Stands for the fields that a compiled class may hide. All that is known of their types is the code
 * that uses them, so a digest of that is their shape.
 */
export function hiddenFieldsOf(declaration: ts.ClassLikeDeclaration, type: string): Place[] {
  const folder = path.dirname(declaration.getSourceFile().fileName);
  const texts = ts.sys
    .readDirectory(
      folder,
      [".js", ".cjs", ".mjs"],
      ["**/node_modules"].map((it) => `${folder}/${it}`),
    )
    .sort()
    .map((file) => readFileSync(file, "utf8"));
  if (!texts.some((text) => DECLARES_FIELD.test(text))) {
    return [];
  }
  const digest = createHash("sha256").update(texts.join("\n")).digest("hex");
  const shape = { kind: "constant", scalar: "string", stored: digest, name: digest } as const;
  const name = declaration.name?.text ?? "default";
  return [
    { language: "TYPESCRIPT", type, kind: "PACKAGE", name, version: 1, shapes: { 1: [shape] } },
  ];
}

export function hasPrivateMembers(declaration: ts.ClassLikeDeclaration): boolean {
  return declaration.members.some(
    (member) =>
      (member.name && ts.isPrivateIdentifier(member.name)) ||
      ts.getCombinedModifierFlags(member) & ts.ModifierFlags.Private,
  );
}
