// Types do not outlast the build. So the build numbers each call that declares a field or an effect,
// describes its type under that number, and wraps the call in the function below.

import type { Effect } from "../effects.js";
import { StoredField } from "../fields.js";
import { effects, types } from "./registry.js";

export function offerSiteMark(): void {
  Object.defineProperty(globalThis, "TENURE_SITE", { value: mark });
}

function mark(site: number, declared: unknown): unknown {
  if (declared instanceof StoredField) {
    declared.type.describe(types.named(declared.owner.type)!.fields.at(site));
  } else if (!types.isLoaded) {
    effects.sites.set((declared as Effect<unknown, unknown>).name, site);
  }
  return declared;
}
