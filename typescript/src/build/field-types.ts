// Finds the calls that declare cells, maps and logs, and describes the types of their values.

import { createHash } from "node:crypto";
import ts from "typescript";
import type { FieldDescription } from "../manifest.js";
import { notesFor } from "../values/fit.js";
import { literalPattern } from "./key-patterns.js";
import { BuildProblem } from "./problem.js";
import type { Sites } from "./sites.js";
import { ShapeTable, type TypeArguments } from "./type-shapes.js";

export const FIELD_KINDS = {
  Cell: "CELL",
  DurableMap: "MAP",
  DurableLog: "LOG",
  VersionedCell: "CELL",
  VersionedMap: "MAP",
  VersionedLog: "LOG",
} as const;

const ANY_TEXT = "[^]*";

/** An object type, with what its parents' type parameters stand for. */
export interface Holder {
  readonly name: string;
  readonly instance: ts.Type;
  readonly given: TypeArguments;
}

/** How a field is called in the record of shapes, and a regular expression for its real names. */
interface Naming {
  readonly name: string;
  readonly pattern: string;
}

export class FieldTypes {
  constructor(
    private readonly checker: ts.TypeChecker,
    private readonly ours: ReadonlyMap<string, ts.Symbol>,
    private readonly sites: Sites,
  ) {}

  /** Undefined unless this is the type of a cell, a map or a log. */
  kindOf(type: ts.Type): FieldDescription["kind"] | undefined {
    return Object.entries(FIELD_KINDS).find(
      ([name]) => this.ours.get(name) === type.getSymbol(),
    )?.[1];
  }

  /** Whether it calls this method of one of the package's classes or interfaces. */
  calls(call: ts.CallExpression, owner: string, method: string): boolean {
    const { declarations = [] } =
      this.checker.getDeclaredTypeOfSymbol(this.ours.get(owner)!).getProperty(method) ?? {};
    return declarations.some((it) => it === this.checker.getResolvedSignature(call)?.declaration);
  }

  /** Whether the call is the first to show a field's type, which a generic method's own code is not. */
  isDeclaration(call: ts.CallExpression): boolean {
    const isField = (node: ts.Node) => this.kindOf(this.checker.getTypeAtLocation(node));
    if (!isField(call) || call.arguments.some(isField) || this.isMigration(call)) {
      return false;
    }
    const callee = this.checker.getResolvedSignature(call)?.declaration;
    const isCompiled = callee?.getSourceFile().isDeclarationFile && ts.isMethodDeclaration(callee);
    return Boolean(isCompiled || callee?.typeParameters);
  }

  isMigration(call: ts.CallExpression): boolean {
    return (
      ts.isPropertyAccessExpression(call.expression) &&
      call.expression.name.text === "migrate" &&
      this.calls(call, "Versioned", "migrate")
    );
  }

  /** The calls of `migrate` that directly follow a declaration. */
  migrationsOf(call: ts.CallExpression): ts.CallExpression[] {
    const next = call.parent.parent;
    return ts.isCallExpression(next) && next.expression === call.parent && this.isMigration(next)
      ? [next, ...this.migrationsOf(next)]
      : [];
  }

  ofCall(call: ts.CallExpression, holder: Holder): FieldDescription {
    const migrations = this.migrationsOf(call);
    const whole = migrations.at(-1) ?? call;
    const type = this.#heldTypeOf(whole, holder.instance);
    const source = { site: this.sites.numberOf(call) };
    const field = this.#describe(type, holder, this.#namingOf(call), source, migrations);
    if (field.isGeneric && migrations.length > 0) {
      throw BuildProblem.at(call, "a field with a migration needs a type without parameters");
    }
    return field;
  }

  /** For a field that only the declared type of a property shows. */
  ofProperty(property: ts.Symbol, holder: Holder, isNamed: boolean): FieldDescription {
    const { name } = property;
    const type = this.checker.getTypeOfSymbol(property);
    return isNamed
      ? this.#describe(type, holder, { name, pattern: literalPattern(name) }, { name })
      : this.#describe(
          type,
          holder,
          { name: `* in ${name}`, pattern: ANY_TEXT },
          { property: name },
        );
  }

  /** Whether the field's type is left to the callers of a generic function that returns it. */
  isLeftToCallers(call: ts.CallExpression): boolean {
    const signature = ts.findAncestor(call, ts.isFunctionLike);
    const returned =
      signature && this.checker.getSignatureFromDeclaration(signature)?.getReturnType();
    return Boolean(signature?.typeParameters && returned && this.kindOf(returned));
  }

  #describe(
    type: ts.Type,
    holder: Holder,
    { name, pattern }: Naming,
    source: FieldDescription["source"],
    migrations: ts.CallExpression[] = [],
  ): FieldDescription {
    const tableOf = (...types: ts.Type[]) => new ShapeTable(types, this.checker, holder.given);
    const own = tableOf(this.checker.getTypeArguments(type as ts.TypeReference)[0]!);
    const takesUndefined = notesFor(undefined, own.shapes) === undefined;
    const shapes: FieldDescription["shapes"] = {};
    for (const migration of migrations) {
      const from = this.#versionOf(migration);
      if (from in shapes) {
        throw BuildProblem.at(migration, `this field has two migrations from version ${from}`);
      }
      const unset = takesUndefined ? [this.checker.getUndefinedType()] : [];
      shapes[from] = tableOf(this.#formerTypeOf(migration), ...unset).shapes;
    }
    const version = Math.max(0, ...Object.keys(shapes).map(Number)) + 1;
    shapes[version] = own.shapes;
    return {
      language: "TYPESCRIPT",
      type: holder.name,
      kind: this.kindOf(type)!,
      name,
      version,
      shapes,
      source,
      pattern: `^(?:${pattern})$`,
      fingerprint: createHash("sha256").update(JSON.stringify(shapes)).digest().readUIntBE(0, 6),
      isGeneric: own.isGeneric,
      takesUndefined,
    };
  }

  #versionOf(migration: ts.CallExpression): number {
    const type = this.checker.getTypeAtLocation(migration.arguments[0]!);
    if (!type.isNumberLiteral() || !/^[1-9]\d{0,5}$/.test(String(type.value))) {
      throw BuildProblem.at(migration.arguments[0]!, "a version is a constant from 1 to 999999");
    }
    return type.value;
  }

  #formerTypeOf(migration: ts.CallExpression): ts.Type {
    const convert = this.checker.getResolvedSignature(migration)!.parameters[1]!;
    const [signature] = this.checker.getTypeOfSymbol(convert).getCallSignatures();
    return this.checker.getTypeOfSymbol(signature!.parameters[0]!);
  }

  /** A name that is not constant is recorded with a star for each gap. */
  #namingOf(call: ts.CallExpression): Naming {
    const isOurs = ["cell", "map", "log"].some((it) => this.calls(call, "DurableObject", it));
    const name = isOurs ? call.arguments[0] : undefined;
    const type = name && this.checker.getTypeAtLocation(name);
    const constants = type?.isUnion() ? type.types : type && [type];
    if (constants?.every((each) => each.isStringLiteral())) {
      const names = constants.map((each) => each.value).sort();
      return { name: names.join("|"), pattern: names.map(literalPattern).join("|") };
    }
    const texts =
      name && ts.isTemplateExpression(name)
        ? [name.head.text, ...name.templateSpans.map((span) => span.literal.text)]
        : ["", ""];
    const pattern = texts.map(literalPattern).join(ANY_TEXT);
    return { name: `${texts.join("*")} in ${holderNameOf(call)}`, pattern };
  }

  /** A type such as `Partial<T>` in a generic parent shows only in the member that holds the field. */
  #heldTypeOf(call: ts.CallExpression, instance: ts.Type): ts.Type {
    const { parent } = call;
    const holder = ts.isBinaryExpression(parent)
      ? this.checker.getSymbolAtLocation(parent.left)?.valueDeclaration
      : parent;
    const member = holder && instance.getProperties().find((it) => it.valueDeclaration === holder);
    const returned = this.checker.getTypeAtLocation(call);
    const held = member && this.checker.getTypeOfSymbol(member);
    return held && this.kindOf(held) ? held : returned;
  }
}

/** The name of the property, variable or method in which the call stands, or to which it is assigned. */
function holderNameOf(call: ts.Node): string {
  for (let node = call.parent; node; node = node.parent) {
    const name =
      ts.isBinaryExpression(node) && ts.isPropertyAccessExpression(node.left)
        ? node.left.name
        : ts.isExpression(node)
          ? undefined
          : ts.getNameOfDeclaration(node as ts.Declaration);
    if (name) {
      return name.getText();
    }
  }
  return "";
}
