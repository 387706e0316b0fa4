import { DurableObject } from "tenure-objects";

export class Stock extends DurableObject {
  #taken = this.cell("taken", 0);

  take() {
    return this.#taken.update((n) => n + 1);
  }
}

/** Three attempts, with a pause that doubles. */
async function retrying<T>(pauseMs: number, attempt: () => T): Promise<T> {
  for (const pause of [pauseMs, 2 * pauseMs]) {
    try {
      return attempt();
    } catch {
      await new Promise((wake) => setTimeout(wake, pause));
    }
  }
  return attempt();
}

export class Cart extends DurableObject {
  async order({ items, pauseMs }: { items: string[]; pauseMs: number }) {
    for (const item of items) {
      await retrying(pauseMs, () => this.object(Stock, item).call("take"));
    }
  }

  ping() {}
}
