// What the bundle declares. It is filled while the modules load, and does not change afterwards.

import type { EffectContext } from "../effects.js";
import { Violation } from "../errors.js";
import type {
  EffectDescription,
  Manifest,
  MethodDescription,
  TypeDescription,
} from "../manifest.js";
import { Schemas } from "../values/schema.js";
import { DeclaredFields } from "./declared-fields.js";
import { refusal } from "./running.js";

type ObjectClass = new () => object;
type EffectCode = (input: any, context: EffectContext) => unknown;

export interface LoadedType {
  readonly description: TypeDescription;
  readonly objectClass: ObjectClass;
  readonly methods: ReadonlyMap<string, MethodDescription>;
  readonly fields: DeclaredFields;
}

class Types {
  schemas = new Schemas({});
  isLoaded = false;
  readonly #byName = new Map<string, LoadedType>();
  readonly #names = new Map<ObjectClass, string>();

  load(manifest: Manifest, exported: Record<string, unknown>): ReadonlyMap<string, LoadedType> {
    this.schemas = new Schemas(manifest.definitions);
    for (const [name, description] of Object.entries(manifest.types)) {
      const objectClass = exported[description.exportedAs] as ObjectClass;
      const methods = new Map(Object.entries(description.methods));
      const fields = new DeclaredFields(manifest, name);
      this.#byName.set(name, { description, objectClass, methods, fields });
      this.#names.set(objectClass, name);
    }
    effects.load(manifest);
    this.isLoaded = true;
    return this.#byName;
  }

  named(name: string): LoadedType | undefined {
    return this.#byName.get(name);
  }

  method(type: string, method: string): MethodDescription | undefined {
    return this.#byName.get(type)?.methods.get(method);
  }

  nameOf(objectClass: ObjectClass): string {
    const name = this.#names.get(objectClass);
    if (name === undefined) {
      throw refusal(`${objectClass?.name} is no type; export it from the entry module`);
    }
    return name;
  }
}

class Effects {
  readonly #byName = new Map<string, EffectCode>();

  /** The numbers of the calls that have declared them. A compiled package's have none. */
  readonly sites = new Map<string, number>();
  #descriptions: EffectDescription[] = [];

  load({ places }: Manifest): void {
    this.#descriptions = places.filter((place) => "part" in place);
  }

  descriptionOf(name: string, part: EffectDescription["part"]): EffectDescription | undefined {
    const site = this.sites.get(name);
    return this.#descriptions.find((each) => each.site === site && each.part === part);
  }

  declare(name: string, code: EffectCode): void {
    if (types.isLoaded) {
      throw new Violation(
        "declare an effect at the top level of a module, so that any host has it",
      );
    } else if (this.#byName.has(name)) {
      throw new Violation(`two effects are named '${name}'`);
    }
    this.#byName.set(name, code);
  }

  named(name: string): EffectCode | undefined {
    return this.#byName.get(name);
  }
}

export const types = new Types();
export const effects = new Effects();
