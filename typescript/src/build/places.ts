import ts from "typescript";
import type { EffectDescription, FieldDescription, Manifest, Place } from "../manifest.js";
import { hasPrivateMembers, hiddenFieldsOf, STORES } from "./compiled-classes.js";
import { requireAttachedDefaults } from "./defaults.js";
import { FieldTypes, type Holder } from "./field-types.js";
import { BuildProblem } from "./problem.js";
import { callsReachedFrom } from "./reached-calls.js";
import type { Sites } from "./sites.js";
import { ShapeTable } from "./type-shapes.js";

/** The host knows attachments as messages to a method of this name. */
const ATTACHMENTS = "attachmentOf";

/** They declare no fields, and their code changes with each release. */
const OUR_CLASSES = ["DurableObject", "YjsRoom"];

/** Finds all the places in which a project leaves values: fields, messages and effects. */
export class Places {
  readonly #checker: ts.TypeChecker;
  readonly #fields: FieldTypes;
  readonly #calls: ts.CallExpression[] = [];
  readonly #declarations: ts.CallExpression[];
  readonly #attachmentReads: ts.CallExpression[];
  readonly #sends: ts.Type[];
  readonly #holders: Holder[] = [];
  readonly #claimed = new Set<ts.CallExpression>();
  readonly #places: Manifest["places"] = [];
  readonly #looseFields: FieldDescription[] = [];

  constructor(
    program: ts.Program,
    private readonly ours: ReadonlyMap<string, ts.Symbol>,
    private readonly sites: Sites,
  ) {
    this.#checker = program.getTypeChecker();
    this.#fields = new FieldTypes(this.#checker, ours, sites);
    const visit = (node: ts.Node): void => {
      if (ts.isCallExpression(node)) {
        this.#calls.push(node);
      }
      ts.forEachChild(node, visit);
    };
    const sources = program.getSourceFiles().filter((file) => !file.isDeclarationFile);
    sources.forEach(requireAttachedDefaults);
    sources.forEach(visit);
    this.#declarations = this.#calls.filter((call) => this.#fields.isDeclaration(call));
    this.#attachmentReads = this.#calls.filter((call) =>
      this.#fields.calls(call, "DurableObject", ATTACHMENTS),
    );
    this.#sends = this.#calls
      .filter((call) => this.#fields.calls(call, "ObjectRef", "send"))
      .map((call) => this.#checker.getTypeAtLocation(call.arguments[0]!))
      .flatMap((method) => (method.isUnion() ? method.types : [method]));
    this.#requireAttachedMigrations();
  }

  addType(name: string, instance: ts.Type, methods: string[]): void {
    const ancestry = this.#ancestryOf(instance);
    const holder = { name, instance, given: this.#typeArgumentsIn(ancestry) };
    const classes = [...new Set(ancestry.flatMap((it) => it.getSymbol()?.declarations ?? []))]
      .filter(ts.isClassLike)
      .filter((it) => !OUR_CLASSES.some((ours) => it === this.ours.get(ours)!.valueDeclaration));
    this.#holders.push(holder);
    const isOwn = (call: ts.Node) =>
      ts.findAncestor(call, (node) => classes.some((it) => it === node));
    this.#declarations.filter(isOwn).forEach((call) => this.#addField(call, holder));
    this.#addAttachments(this.#attachmentReads.filter(isOwn), holder);
    this.#addCompiled(
      classes.filter((it) => it.getSourceFile().isDeclarationFile),
      holder,
    );
    methods.forEach((method) => this.#addMessage(method, holder));
  }

  finish(): Pick<Manifest, "places" | "looseFields" | "sends"> {
    // A mixin that declares its return type does not show which types have its fields.
    for (const call of this.#declarations.filter((each) => !this.#claimed.has(each))) {
      this.#looseFields.push(...this.#holders.map((holder) => this.#fields.ofCall(call, holder)));
    }
    const effect = this.ours.get("effect")!.valueDeclaration;
    const declarations = this.#calls.filter(
      (call) => this.#checker.getResolvedSignature(call)?.declaration === effect,
    );
    const effects = [
      ...declarations.flatMap((call) => this.#partsOfEffect(call)),
      ...this.#resultsOfSteps(declarations),
    ];
    const sends = this.#sends.every((it) => it.isStringLiteral())
      ? [...new Set(this.#sends.map((it) => it.value))]
      : null;
    return { places: [...this.#places, ...effects], looseFields: this.#looseFields, sends };
  }

  #addField(call: ts.CallExpression, holder: Holder): void {
    const field = this.#fields.ofCall(call, holder);
    if (field.isGeneric && !this.#fields.isLeftToCallers(call)) {
      throw BuildProblem.at(
        call,
        "the build cannot tell what this field stores; assign it to a property, return it from the generic method, or name its type",
      );
    }
    this.#claimed.add(call);
    (field.isGeneric ? this.#looseFields : this.#places).push(field);
  }

  #addCompiled(classes: ts.ClassLikeDeclaration[], holder: Holder): void {
    const isField = (it: ts.Symbol) => this.#fields.kindOf(this.#checker.getTypeOfSymbol(it));
    const shownBy = (declaration: ts.Node) =>
      holder.instance
        .getProperties()
        .filter((it) => it.valueDeclaration?.parent === declaration && isField(it));
    const stores = holder.instance.getProperty(STORES);
    for (const declaration of classes) {
      const shown = shownBy(declaration);
      this.#places.push(...shown.map((it) => this.#fields.ofProperty(it, holder, false)));
      if (!stores && (shown.length === 0 || hasPrivateMembers(declaration))) {
        this.#places.push(...hiddenFieldsOf(declaration, holder.name));
      }
    }
    for (const named of stores ? this.#checker.getTypeOfSymbol(stores).getProperties() : []) {
      if (!isField(named)) {
        throw BuildProblem.at(
          named.valueDeclaration ?? stores!.valueDeclaration!,
          `each member of "${STORES}" must be a Cell, a DurableMap or a DurableLog`,
        );
      }
      this.#places.push(this.#fields.ofProperty(named, holder, true));
    }
  }

  #addMessage(name: string, { name: type, instance, given }: Holder): void {
    const [signature] = this.#checker
      .getTypeOfSymbol(instance.getProperty(name)!)
      .getCallSignatures();
    const args = signature!.parameters.map((it) => this.#checker.getTypeOfSymbol(it));
    const present = args.map((it) => (it.isUnion() ? it.getNonNullableType() : it));
    const shapes: Place["shapes"][1] =
      args.length > 0
        ? new ShapeTable(present, this.#checker, given).shapes
        : [{ kind: "struct", members: {}, others: null }];
    const isSent = this.#sends.some((it) => !it.isStringLiteral() || it.value === name);
    const version = isSent ? 1 : 0;
    this.#places.push({
      language: "TYPESCRIPT",
      type,
      kind: "MESSAGE",
      name,
      version,
      shapes: { 1: shapes },
    });
  }

  /** Their shape is that of the types as which the class reads them. */
  #addAttachments(reads: ts.CallExpression[], { name: type, given }: Holder): void {
    const types = reads
      .map((call) => this.#checker.getTypeAtLocation(withCast(call)))
      .filter((it) => !(it.flags & (ts.TypeFlags.Any | ts.TypeFlags.Unknown)))
      .map((it) => it.getNonNullableType());
    if (types.length === 0) {
      return;
    }
    const shapes = withoutDefaults(new ShapeTable([...new Set(types)], this.#checker, given));
    this.#places.push({
      language: "TYPESCRIPT",
      type,
      kind: "MESSAGE",
      name: ATTACHMENTS,
      version: 1,
      shapes: { 1: shapes },
    });
  }

  #partsOfEffect(call: ts.CallExpression): EffectDescription[] {
    const name = this.#nameGivenTo(call);
    const types = this.#checker.getTypeArguments(
      this.#checker.getTypeAtLocation(call) as ts.TypeReference,
    );
    return (["input", "result"] as const).map((part, index) => ({
      language: "TYPESCRIPT",
      type: "",
      kind: "EFFECT",
      name: part === "input" ? name : `${name}:result`,
      version: 1,
      shapes: { 1: new ShapeTable([types[index]!], this.#checker).shapes },
      site: this.sites.numberOf(call),
      part,
    }));
  }

  /** A step belongs to each effect that reaches it. If none is seen to, its name has to do. */
  #resultsOfSteps(effects: ts.CallExpression[]): Place[] {
    const steps = this.#calls.filter((call) => this.#fields.calls(call, "EffectContext", "step"));
    if (steps.length === 0) {
      return [];
    }
    const reached = effects.map((it) => callsReachedFrom(it, effects, this.#checker));
    return steps.flatMap((step) => {
      const owners = effects.filter((_, index) => reached[index]!.has(step));
      const names = owners.length > 0 ? owners.map((it) => this.#nameGivenTo(it)) : ["*"];
      return names.map((name) => this.#resultOfStep(step, name));
    });
  }

  #resultOfStep(call: ts.CallExpression, effect: string): Place {
    const result = this.#checker.getAwaitedType(this.#checker.getTypeAtLocation(call))!;
    return {
      language: "TYPESCRIPT",
      type: "",
      kind: "EFFECT",
      name: `${effect}:step:${this.#nameGivenTo(call)}`,
      version: 1,
      shapes: { 1: withoutDefaults(new ShapeTable([result], this.#checker)) },
    };
  }

  #nameGivenTo(call: ts.CallExpression): string {
    const given = this.#checker.getTypeAtLocation(call.arguments[0]!);
    return given.isStringLiteral() ? given.value : call.arguments[0]!.getText();
  }

  #requireAttachedMigrations(): void {
    const attached = new Set(this.#declarations.flatMap((it) => this.#fields.migrationsOf(it)));
    const loose = this.#calls.find((it) => this.#fields.isMigration(it) && !attached.has(it));
    if (loose) {
      throw BuildProblem.at(loose, "migrate must directly follow this.cell, this.map or this.log");
    }
  }

  #ancestryOf(type: ts.Type): ts.Type[] {
    const target = ((type as ts.TypeReference).target ?? type) as ts.Type;
    const above = type.isIntersection() ? type.types : (target.getBaseTypes() ?? []);
    return [type, ...above.flatMap((each) => this.#ancestryOf(each))];
  }

  #typeArgumentsIn(ancestry: ts.Type[]): Map<ts.Type, ts.Type> {
    return new Map(
      ancestry.flatMap((type) => {
        const parameters = (type as ts.TypeReference).target?.typeParameters ?? [];
        return parameters.map((parameter, index) => {
          const argument = this.#checker.getTypeArguments(type as ts.TypeReference)[index]!;
          return [parameter, argument] as const;
        });
      }),
    );
  }
}

function withCast(node: ts.Node): ts.Node {
  const { parent } = node;
  return ts.isAsExpression(parent) || ts.isNonNullExpression(parent) ? withCast(parent) : node;
}

/** For values whose reader does not look at their type. */
function withoutDefaults({ shapes }: ShapeTable): ShapeTable["shapes"] {
  const members = shapes.flatMap((it) => (it.kind === "struct" ? Object.values(it.members) : []));
  for (const member of members.filter((it) => it.initial !== undefined)) {
    member.ifAbsent = member.isOptional ? "IMPLIED" : "UNKNOWN";
  }
  return shapes;
}
