const PROBE_INTERVAL_MS = 10_000;
const PROBE_TIMEOUT_MS = 2_000;

/**
 * Chooses the edge to use. It stays with one until that fails, and then moves to the next. While
 * it is away from the nearest, it probes the nearer ones in the background, and returns to the
 * first that is ready. No call is ever risked on finding out whether an edge is back.
 */
export class EdgeSelector {
  readonly #urls: string[];
  #index = 0;
  #nextProbeMs = 0;

  constructor(urls: string | string[]) {
    this.#urls = [urls].flat().map((url) => new URL(url).href.replace(/\/+$/, ""));
    if (this.#urls.length === 0 || !this.#urls.every((url) => /^https?:/.test(url))) {
      throw new TypeError("edges must be one or more http:// or https:// URLs");
    }
  }

  current(): string {
    if (this.#index > 0 && performance.now() >= this.#nextProbeMs) {
      this.#nextProbeMs = performance.now() + PROBE_INTERVAL_MS;
      this.#urls.slice(0, this.#index).forEach((url, index) => void this.#probe(url, index));
    }
    return this.#urls[this.#index]!;
  }

  /** Many calls may report the same failure. Only the first report moves on. */
  failed(url: string): void {
    if (url === this.#urls[this.#index]) {
      this.#index = (this.#index + 1) % this.#urls.length;
      this.#nextProbeMs = performance.now() + PROBE_INTERVAL_MS;
    }
  }

  async #probe(url: string, index: number): Promise<void> {
    try {
      const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
      if ((await fetch(`${url}/readyz/edge`, { method: "HEAD", signal })).ok) {
        this.#index = Math.min(this.#index, index);
      }
    } catch {
      // That edge is still down.
    }
  }
}
