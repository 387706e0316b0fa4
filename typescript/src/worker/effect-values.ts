// An effect's input and result are stored too, and later code may be the one that reads them.

import { OtherVersion } from "../errors.js";
import type { EffectDescription } from "../manifest.js";
import { readStored } from "../values/decode.js";
import { toStored, UNCHECKED } from "../values/encode.js";
import { complete, Contradiction, notesFor } from "../values/fit.js";
import { effects } from "./registry.js";

type Part = EffectDescription["part"];

export function encodeForEffect(name: string, part: Part, value: unknown): string {
  const what = `the effect's ${part}`;
  const text = toStored(value, what);
  const table = effects.descriptionOf(name, part)?.shapes[1];
  const notes = table && notesFor(value, table);
  if (notes instanceof Contradiction) {
    // A result is often a service's answer under a cast. To refuse it would report work as failed
    // that has been done.
    return toStored(value, what, UNCHECKED);
  }
  return notes ? toStored(value, what, 1, notes) : text;
}

export function decodeForEffect(name: string, part: Part, text: string): unknown {
  const { value, version, notes } = readStored(text);
  const table = effects.descriptionOf(name, part)?.shapes[version];
  const why = table && complete(value, notes, table);
  if (why) {
    const advice = why.advice || "declare the former type too, as in Former | New";
    throw new OtherVersion(
      `the ${part} of the effect '${name}' is not of its declared type: ${why}; ${advice}`,
    );
  }
  return value;
}
