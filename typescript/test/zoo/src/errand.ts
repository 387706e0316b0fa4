import { DurableObject, effect, type EffectResult, readOnly, Rejected } from "tenure-objects";
import { HARMS } from "./rogue.js";

export const fetchText = effect("fetch-text", async (input: { url: string }, context) => {
  await context.emit("fetching");
  const headers = { "idempotency-key": context.key, colour: context.config("colour", "none") };
  const response = await fetch(input.url, { headers, signal: context.signal });
  if (!response.ok) {
    throw new Rejected("refused", `the server said ${response.status}`);
  }
  return { text: await response.text(), at: new Date(7) };
});

const harm = effect("harm", (name: string) => void HARMS[name]!());

const nap = effect("nap", (millis: number) => new Promise((wake) => setTimeout(wake, millis)));

/** Effects. */
export class Errand extends DurableObject {
  #outcome = this.cell("outcome", "");

  fetch(input: { url: string }) {
    return this.startEffect(fetchText, input);
  }

  harm({ name }: { name: string }) {
    this.startEffect(harm, name);
  }

  nap({ millis }: { millis: number }) {
    this.startEffect(nap, millis);
  }

  regret() {
    return [this.cancelEffect(this.startEffect(nap, 1)), this.cancelEffect("none")];
  }

  @readOnly
  outcome() {
    return this.#outcome.get();
  }

  protected override onEffect(result: EffectResult) {
    const fetched = result.of(fetchText)?.value;
    const success = fetched ? `${fetched.text} at ${fetched.at.getTime()}` : "done";
    this.#outcome.set(
      result.failure ? `${result.failure.code}: ${result.failure.detail}` : success,
    );
  }
}
