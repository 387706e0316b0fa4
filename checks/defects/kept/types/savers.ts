import { DurableObject, keepsInstance, readOnly } from "tenure-objects";
import { createGzip } from "node:zlib";
// PRELUDE
declare const WebAssembly: { instantiate(bytes: Uint8Array): Promise<unknown> };
const WASM = new Uint8Array([0, 97, 115, 109, 1, 0, 0, 0]);

@keepsInstance()
export class Saver extends DurableObject {
  #draft = this.cell("draft", 0);
  #saved = this.cell("saved", 0);
  #gzip: ReturnType<typeof createGzip> | undefined;

  async #flush(work: string, again: boolean) {
    if (again) setTimeout(() => {}, 60_000);
    const size = this.#draft.get();
    this.#draft.set(0);
    const bytes = new Uint8Array(900_000);
    if (work === "hash") await crypto.subtle.digest("SHA-256", bytes);
    if (work === "wasm") await WebAssembly.instantiate(WASM);
    if (work === "blob") await new Blob([bytes]).arrayBuffer();
    if (work === "response") await new Response(bytes).arrayBuffer();
    if (work === "stream") await new Response(new Blob([bytes]).stream().pipeThrough(new CompressionStream("gzip"))).arrayBuffer();
    if (work === "gzip") await new Promise((done) => this.#gzip!.write(bytes, done));
    this.#saved.update((n) => n + size);
  }

  open() { this.#gzip = createGzip(); this.#gzip.resume(); this.#draft.set(0); }

  edit({ work, how }: { work: string; how: string }) {
    this.#draft.set(7);
    if (how === "unawaited") void this.#flush(work, false);
    else if (how === "void") setTimeout(() => void this.#flush(work, false), 30);
    else setTimeout(() => this.#flush(work, how === "again"), 30);
  }

  @readOnly
  state() { return { draft: this.#draft.get(), saved: this.#saved.get() }; }
}
