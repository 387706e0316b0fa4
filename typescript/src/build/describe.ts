import ts from "typescript";
import type { Manifest, MethodDescription, TypeDescription } from "../manifest.js";
import { type Schema, Schemas } from "../values/schema.js";
import { pathToConfusedBytes } from "./ambiguity.js";
import { STORES } from "./compiled-classes.js";
import { FIELD_KINDS } from "./field-types.js";
import { Places } from "./places.js";
import { BuildProblem } from "./problem.js";
import { Sites } from "./sites.js";
import { NotJson, TypeSchemas } from "./type-schemas.js";

const WORD_BOUNDARY = /(?<=[\p{Ll}\d])(?=\p{Lu})|(?<=\p{Lu})(?=\p{Lu}\p{Ll})/gu;
const TYPE_OR_METHOD = /^[\p{L}\p{N}_$-]{1,128}$/u;
const HOOK = /^on\p{Lu}/u;
const DURABLE_FIELDS = [...Object.keys(FIELD_KINDS), "Sql"];

const NO_ARGUMENTS: Schema = { type: "object", properties: {}, additionalProperties: false };

/** Finds the object types that a module exports, and all that a host must know of them. */
export class Describer {
  readonly sites = new Sites();
  readonly #checker: ts.TypeChecker;
  readonly #places: Places;
  readonly #schemas: TypeSchemas;

  /** What this package exports, by name. */
  readonly #ours: Map<string, ts.Symbol>;
  readonly #base: ts.Type;

  constructor(
    private readonly program: ts.Program,
    library: ts.SourceFile,
  ) {
    this.#checker = program.getTypeChecker();
    this.#ours = this.#exportsOf(library);
    this.#base = this.#checker.getDeclaredTypeOfSymbol(this.#ours.get("DurableObject")!);
    const anyJson = this.#checker.getDeclaredTypeOfSymbol(this.#ours.get("Json")!);
    this.#schemas = new TypeSchemas(this.#checker, anyJson);
    this.#places = new Places(program, this.#ours, this.sites);
  }

  manifestOf(entry: ts.SourceFile): Manifest {
    const types = new Map<string, TypeDescription>();
    const seen = new Set<ts.Symbol>();
    for (const [exportedAs, symbol] of this.#exportsOf(entry)) {
      const instance = this.#instanceTypeOf(symbol);
      if (instance === undefined || seen.has(symbol)) {
        continue;
      }
      seen.add(symbol);
      this.#checkClassDecorators(symbol.valueDeclaration!);
      const name = this.#typeNameOf(symbol.valueDeclaration!);
      if (types.has(name)) {
        throw BuildProblem.at(symbol.valueDeclaration!, `two classes would be the type '${name}'`);
      }
      const type = this.#describeType(exportedAs, classNameIn(symbol.valueDeclaration!), instance);
      types.set(name, type);
      this.#places.addType(name, instance, Object.keys(type.methods));
    }
    if (types.size === 0) {
      throw BuildProblem.at(entry, "this exports no class that extends DurableObject");
    }
    const { definitions } = this.#schemas;
    return {
      protocol: 1,
      usesSql: this.#usesSql(),
      types: Object.fromEntries(types),
      definitions,
      ...this.#places.finish(),
    };
  }

  #exportsOf(file: ts.SourceFile): Map<string, ts.Symbol> {
    const module = this.#checker.getSymbolAtLocation(file);
    const exported = module ? this.#checker.getExportsOfModule(module) : [];
    const isEntry = !file.isDeclarationFile;
    return new Map(
      exported
        .filter((each) => !(isEntry && each.declarations?.some(ts.isTypeOnlyExportDeclaration)))
        .map((each) => [each.name, this.#original(each)]),
    );
  }

  #original(symbol: ts.Symbol): ts.Symbol {
    return symbol.flags & ts.SymbolFlags.Alias ? this.#checker.getAliasedSymbol(symbol) : symbol;
  }

  /** Undefined unless this is a concrete subclass of DurableObject. */
  #instanceTypeOf(symbol: ts.Symbol): ts.Type | undefined {
    const declaration = symbol.valueDeclaration;
    if (!declaration || ts.getCombinedModifierFlags(declaration) & ts.ModifierFlags.Abstract) {
      return undefined;
    }
    const [constructor] = this.#checker.getTypeOfSymbol(symbol).getConstructSignatures();
    if (!constructor?.getReturnType().getProperty("~event")) {
      return undefined;
    }
    const needed = constructor.declaration?.parameters.find(
      (each) =>
        ts.isParameter(each) && !each.dotDotDotToken && !this.#checker.isOptionalParameter(each),
    );
    if (needed) {
      throw BuildProblem.at(needed, "an object's constructor takes no parameters");
    }
    return constructor.getReturnType();
  }

  /** ChatRoom is chat-room, and HTTPCache is http-cache, as in Java. */
  #typeNameOf(declaration: ts.Declaration): string {
    const [given] = this.#decoratorArguments(declaration, "typeName") ?? [];
    const own = classNameIn(declaration);
    const name = given ? this.#constantIn(given) : own.replace(WORD_BOUNDARY, "-").toLowerCase();
    if (!TYPE_OR_METHOD.test(name)) {
      throw BuildProblem.at(declaration, "a type's name has 1 to 128 letters, digits, -, _ and $");
    } else if (name === "yjs") {
      throw BuildProblem.at(declaration, "the type 'yjs' is built in, so rename this class");
    }
    return name;
  }

  #constantIn(expression: ts.Expression): string {
    const type = this.#checker.getTypeAtLocation(expression);
    if (!type.isStringLiteral()) {
      throw BuildProblem.at(expression, "this must be a constant string");
    }
    return type.value;
  }

  /** Undefined unless the declaration has this decorator of ours. */
  #decoratorArguments(declaration: ts.Node, name: string): readonly ts.Expression[] | undefined {
    const decorators = ts.canHaveDecorators(declaration) ? ts.getDecorators(declaration) : [];
    for (const { expression } of decorators ?? []) {
      const call = ts.isCallExpression(expression) ? expression : undefined;
      const symbol = this.#checker.getTypeAtLocation(call?.expression ?? expression).getSymbol();
      if (symbol === this.#ours.get(name)) {
        return call?.arguments ?? [];
      }
    }
    return undefined;
  }

  #describeType(exportedAs: string, className: string, instance: ts.Type): TypeDescription {
    const type: TypeDescription = {
      exportedAs,
      className,
      hasPlainFields: false,
      namesHiddenFields: instance.getProperty(STORES) !== undefined,
      methods: {},
      hooks: {},
      ...this.#keepingOf(instance),
    };
    let base = this.#base;
    if (instance.getProperty("~yjsRoom")) {
      base = this.#checker.getDeclaredTypeOfSymbol(this.#ours.get("YjsRoom")!);
      type.isYjsRoom = true;
      type.admitsEdits = true;
      type.hasPlainFields = true;
    }
    for (const member of instance.getProperties()) {
      const inherited = base.getProperties().find((it) => it.escapedName === member.escapedName);
      // With mixins a member has a declaration for each, and some of those are DurableObject's own.
      const declarations = (member.declarations ?? []).filter(
        (each) => !inherited?.declarations?.includes(each),
      );
      const [declaration] = declarations;
      if (!declaration || member.name === STORES) {
        continue;
      }
      this.#checkDecorators(declaration, member.name === "onRequest", inherited !== undefined);
      if (inherited && HOOK.test(member.name)) {
        type.hooks[member.name] = true;
        Object.assign(type, this.#exposureOf(declaration));
      } else if (inherited) {
        throw BuildProblem.at(
          declaration,
          `${base.symbol.name} has '${member.name}'; use another name`,
        );
      } else if (member.flags & ts.SymbolFlags.Method) {
        if (declarations.every(isPublic)) {
          type.methods[member.name] = this.#describeMethod(
            member,
            declaration,
            this.#isInternal(instance, member.name),
          );
        }
      } else if (isPublic(declaration) && this.#signaturesOf(member).length > 0) {
        throw BuildProblem.at(
          declaration,
          "a property cannot be called; make it a method or private",
        );
      } else if (!ts.isAccessor(declaration) && !this.#isDurable(member)) {
        type.hasPlainFields = true;
      }
    }
    return type;
  }

  #checkClassDecorators(declaration: ts.Declaration): void {
    for (const name of ["internal", "readOnly", "publicPaths"]) {
      if (this.#decoratorArguments(declaration, name)) {
        throw BuildProblem.at(declaration, `@${name} belongs on a method, and not on a class`);
      }
    }
  }

  #checkDecorators(member: ts.Declaration, isHandler: boolean, isHook: boolean): void {
    const has = (name: string) => this.#decoratorArguments(member, name) !== undefined;
    if (has("keepsInstance")) {
      throw BuildProblem.at(member, "@keepsInstance belongs on a class");
    } else if (has("publicPaths") && !isHandler) {
      throw BuildProblem.at(member, "only onRequest can have @publicPaths");
    } else if (isHook && (has("internal") || has("readOnly"))) {
      throw BuildProblem.at(member, "a hook can be neither @internal nor @readOnly");
    }
  }

  /** The nearest class that has the decorator decides. */
  #keepingOf(type: ts.Type): Pick<TypeDescription, "keepsInstance"> {
    const declaration = type.getSymbol()?.valueDeclaration;
    const given = declaration && this.#decoratorArguments(declaration, "keepsInstance");
    if (given === undefined) {
      const above = this.#typesAbove(type).map((each) => this.#keepingOf(each));
      return above.find((each) => each.keepsInstance) ?? {};
    }
    const options = given[0]?.getText().replace(/[\s,]/g, "") ?? "{}";
    if (!/^{(resumesSockets:(true|false))?}$/.test(options)) {
      throw BuildProblem.at(given[0]!, "write this out, as in ({ resumesSockets: true })");
    }
    return { keepsInstance: { resumesSockets: options.includes("true") } };
  }

  #typesAbove(type: ts.Type): readonly ts.Type[] {
    const target = ((type as ts.TypeReference).target ?? type) as ts.Type;
    return type.isIntersection() ? type.types : (target.getBaseTypes() ?? []);
  }

  #exposureOf(hook: ts.Declaration): Partial<TypeDescription> {
    const [paths, options] = this.#decoratorArguments(hook, "publicPaths") ?? [];
    const creates = options?.getText().replace(/[\s,]/g, "") ?? "{}";
    if (paths === undefined) {
      return {};
    } else if (
      !ts.isArrayLiteralExpression(paths) ||
      !/^{(creates:(true|false))?}$/.test(creates)
    ) {
      throw BuildProblem.at(paths, 'write these out, as in (["/hook"], { creates: true })');
    }
    return {
      publicPaths: paths.elements.map((path) => this.#constantIn(path)),
      publicCreates: creates.includes("true"),
    };
  }

  /** A subclass that overrides an internal method must not open it to clients by accident. */
  #isInternal(type: ts.Type, method: string): boolean {
    const above = this.#typesAbove(type);
    const declarations = type.getProperty(method)?.declarations ?? [];
    return (
      declarations.some((each) => this.#decoratorArguments(each, "internal")) ||
      above.some((each) => this.#isInternal(each, method))
    );
  }

  #signaturesOf(member: ts.Symbol): readonly ts.Signature[] {
    return this.#checker.getTypeOfSymbol(member).getCallSignatures();
  }

  #isDurable(member: ts.Symbol): boolean {
    const symbol = this.#checker.getTypeOfSymbol(member).getSymbol();
    return DURABLE_FIELDS.some((name) => this.#ours.get(name) === symbol);
  }

  #describeMethod(
    member: ts.Symbol,
    declaration: ts.Declaration,
    isInternal: boolean,
  ): MethodDescription {
    const problem = (what: string) =>
      BuildProblem.at(declaration, `${member.name} is public, so clients can call it, but ${what}`);
    const [signature, overload] = this.#signaturesOf(member);
    if (!signature || overload) {
      throw problem("it is overloaded or optional");
    } else if (!TYPE_OR_METHOD.test(member.name)) {
      throw problem("its name is not made of letters, digits, -, _ and $");
    }
    let part = "its arguments";
    try {
      this.#schemas.hasMetBytes = false;
      this.#schemas.hasMetOptionalDefault = false;
      const args = this.#argumentsOf(signature);
      if (args === undefined) {
        throw problem("it must take one object of named arguments, as in ({ by }: { by: number })");
      }
      const takesBytes = this.#schemas.hasMetBytes;
      const { hasMetOptionalDefault } = this.#schemas;
      part = "its result";
      return {
        isReadOnly: this.#decoratorArguments(declaration, "readOnly") !== undefined,
        isInternal,
        takesBytes,
        ...(hasMetOptionalDefault ? { hasOptionalDefaults: true } : {}),
        arguments: args,
        result: this.#resultOf(signature),
      };
    } catch (error) {
      throw error instanceof NotJson ? problem(`${part} cannot be sent: ${error.message}`) : error;
    }
  }

  /** Undefined unless the parameters are one object, or none. */
  #argumentsOf({ parameters }: ts.Signature): Schema | undefined {
    if (parameters.length !== 1) {
      return parameters.length === 0 ? NO_ARGUMENTS : undefined;
    }
    const type = this.#checker.getTypeOfSymbol(parameters[0]!);
    const schema = this.#schemas.of(type.isUnion() ? type.getNonNullableType() : type);
    const schemas = new Schemas(this.#schemas.definitions);
    const confused = this.#schemas.hasMetBytes && pathToConfusedBytes(schema, schemas);
    if (confused) {
      const where = confused.map((name) => `in '${name}', `).join("");
      throw new NotJson(
        `${where}JSON cannot tell a string from a Uint8Array; give each its own member`,
      );
    }
    const variants = schemas.variantsOf(schema);
    return variants.every((each) => (each.type ?? "object") === "object") ? schema : undefined;
  }

  #resultOf(signature: ts.Signature): Schema {
    const type = signature.getReturnType();
    this.#schemas.hasMetBytes = false;
    const schema = this.#schemas.of(this.#checker.getAwaitedType(type) ?? type);
    const isWhole = (schema.anyOf ?? [schema]).every(
      (it) => it.format === "byte" || it.type === "null",
    );
    if (this.#schemas.hasMetBytes && !isWhole) {
      throw new NotJson("a Uint8Array inside it would arrive as a string; return that in base64");
    }
    return schema;
  }

  #usesSql(): boolean {
    const getter = this.#base.getProperty("sql")?.valueDeclaration;
    const visit = (node: ts.Node): boolean =>
      (ts.isPropertyAccessExpression(node) &&
        node.name.text === "sql" &&
        this.#checker.getSymbolAtLocation(node)?.valueDeclaration === getter) ||
      (ts.forEachChild(node, visit) ?? false);
    return this.program.getSourceFiles().some((file) => !file.isDeclarationFile && visit(file));
  }
}

function classNameIn(declaration: ts.Declaration): string {
  return ts.getNameOfDeclaration(declaration)?.getText() ?? "";
}

function isPublic(declaration: ts.Declaration): boolean {
  const name = ts.getNameOfDeclaration(declaration);
  const hidden = ts.ModifierFlags.NonPublicAccessibilityModifier;
  return (
    !(ts.getCombinedModifierFlags(declaration) & hidden) && !(name && ts.isPrivateIdentifier(name))
  );
}
