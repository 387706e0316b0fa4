import { DurableObject, readOnly, Rejected } from "tenure-objects";
import { pbkdf2 } from "node:crypto";
import { promisify } from "node:util";

// PRELUDE
const pause = (millis: number) => new Promise((done) => setTimeout(done, millis));

/** Every promise is awaited, and no timer outlasts a login that succeeds. */
export class Login extends DurableObject {
  async enter({ user, password }: { user: string; password: string }) {
    await Promise.all([this.#verify(password), this.#check(user)]);
  }

  /** A wrong password is answered only after a pause. */
  async #verify(password: string) {
    await promisify(pbkdf2)(password, "salt", 100_000, 32, "sha256");
    if (password !== "right") {
      await pause(100);
      throw new Rejected("wrong password");
    }
  }

  async #check(user: string) {
    if (user === "banned") throw new Rejected("banned");
  }
}

export class Tally extends DurableObject {
  #counts = this.map<number>("counts");

  add() { this.#counts.set("all", (this.#counts.get("all") ?? 0) + 1); }

  @readOnly
  total() { return this.#counts.get("all") ?? 0; }
}
