import { type Cell, DurableObject } from "tenure-objects";

function cached<T>(cell: Cell<T>): Cell<T> {
  let value = cell.get();
  const update = (change: (value: T) => T) => {
    value = change(value);
    cell.set(value);
    return value;
  };
  return { get: () => value, set: (next) => void update(() => next), update };
}

/** The build cannot see this cache, and the constructor makes the worker keep the instance. */
export class Memo extends DurableObject {
  #count = cached(this.cell("count", 0));

  constructor() {
    super();
    this.sql.migrate(1, "CREATE TABLE unused (id)");
  }

  add() {
    return this.#count.update((n) => n + 1);
  }
}
