const MOST_OBJECTS = 1024;

/**
 * The generation in which each object's subscriber was last told to reload. Many subscribers then
 * subscribe afresh, after a number that they have just read. That number is from this generation,
 * and a cluster that was lately restored has to be told so, or it would ask for another reload.
 */
export class Reloads {
  readonly #generations = new Map<string, number>();

  note(path: string, generation: number): void {
    this.#generations.delete(path);
    this.#generations.set(path, generation);
    if (this.#generations.size > MOST_OBJECTS) {
      this.#generations.delete(this.#generations.keys().next().value!);
    }
  }

  generationOf(path: string): number | undefined {
    return this.#generations.get(path);
  }
}
