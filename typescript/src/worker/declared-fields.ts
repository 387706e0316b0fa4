import { Violation } from "../errors.js";
import type { FieldDescription, Manifest } from "../manifest.js";
import { FieldType } from "../values/field-type.js";

/** The descriptions of one type's cells, maps and logs. */
export class DeclaredFields {
  readonly #all: FieldDescription[];
  readonly #bySite = new Map<number, FieldDescription>();
  readonly #byProperty = new Map<string, FieldDescription>();
  readonly #byField = new Map<string, FieldDescription>();
  readonly #namesHiddenFields: boolean;

  constructor({ places, looseFields, types }: Manifest, type: string) {
    this.#namesHiddenFields = types[type]!.namesHiddenFields;
    this.#all = [...places.filter((place) => "source" in place), ...looseFields].filter(
      (each) => each.type === type,
    );
    for (const each of this.#all) {
      if ("site" in each.source) {
        this.#bySite.set(each.source.site, each);
      } else if ("property" in each.source) {
        this.#byProperty.set(each.source.property, each);
      } else {
        this.#byField.set(letterOf(each) + each.source.name, each);
      }
    }
  }

  at(site: number): FieldDescription | undefined {
    return this.#bySite.get(site);
  }

  /** Finds the types of the fields that a compiled package has declared in a new instance. */
  describeHidden(instance: object, declared: ReadonlyMap<string, FieldType>): void {
    for (const [property, description] of this.#byProperty) {
      const { type } = Object(Reflect.get(instance, property)) as { type?: unknown };
      if (type instanceof FieldType) {
        type.describe(description);
      }
    }
    for (const type of this.#namesHiddenFields ? declared.values() : []) {
      if (!type.describe(this.#byField.get(type.field)).isDescribed) {
        throw new Violation(`"~stores" lacks ${type.title}, whose type the build cannot see`);
      }
    }
  }

  /**
   * Checks a value without an instance. The fingerprint says which description is its field's. If it
   * is 0, the value may fit any description of a field that could have this name.
   */
  requireReadable(field: string, fingerprint: number, text: string): void {
    const name = field.slice(1);
    const possible = this.#all.filter((each) =>
      fingerprint
        ? each.fingerprint === fingerprint
        : !each.isGeneric && letterOf(each) === field[0] && new RegExp(each.pattern).test(name),
    );
    const named = possible.filter((each) => each.name === name);
    const refusals: unknown[] = [];
    for (const description of named.length > 0 ? named : possible) {
      try {
        new FieldType(field).describe(description).requireReadable(text);
        return;
      } catch (error) {
        refusals.push(error);
      }
    }
    if (refusals.length > 0) {
      throw refusals[0];
    }
  }
}

function letterOf({ kind }: FieldDescription): string {
  return kind[0]!.toLowerCase();
}
