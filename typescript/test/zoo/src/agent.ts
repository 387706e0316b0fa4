import { DurableObject, effect, type EffectResult, readOnly } from "tenure-objects";

interface Plan {
  url: string;
  /** The steps of one round run side by side. */
  rounds: string[][];
}

const think = effect("think", async ({ url, rounds }: Plan, { step, emit, signal }) => {
  const ask = (name: string) =>
    step(name, async () => {
      await emit(name);
      const response = await fetch(url, { method: "POST", body: name, signal });
      return new Map([["text", await response.text()]]);
    });
  const answers = [];
  for (const names of rounds) {
    answers.push(...(await Promise.all(names.map(ask))));
  }
  return answers.map((answer) => answer.get("text")).join(" ");
});

/** An effect with steps. */
export class Agent extends DurableObject {
  #answer = this.cell("answer", "");

  think(plan: Plan) {
    this.startEffect(think, plan);
  }

  @readOnly
  answer() {
    return this.#answer.get();
  }

  protected override onEffect(result: EffectResult) {
    this.#answer.set(result.failure?.detail ?? result.of(think)!.value!);
  }
}
