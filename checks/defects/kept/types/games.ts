import { DurableObject, keepsInstance, readOnly } from "tenure-objects";

/** Its loop starts with its instance, and touches only a plain field. */
@keepsInstance()
export class Game extends DurableObject {
  #ticks = 0;
  #loop = setInterval(() => this.#ticks++, 16);
  #secret = this.cell("secret", "");

  create() { this.#secret.set("salt"); }

  end() { clearInterval(this.#loop); }

  @readOnly
  async proof() {
    const key = await crypto.subtle.importKey("raw", Buffer.from("password"), "PBKDF2", false, ["deriveBits"]);
    const bits = await crypto.subtle.deriveBits({ name: "PBKDF2", hash: "SHA-256", salt: Buffer.from(this.#secret.get()), iterations: 600_000 }, key, 256);
    return Buffer.from(bits).toString("hex");
  }

  @readOnly
  secret() { return this.#secret.get(); }
}
