import { DurableObject, readOnly } from "tenure-objects";

interface Plan {
  owner: string;
  /**
   * Plans from before this member expire after 30 days. A new one without it never does.
   * @ifAbsent 30
   */
  expiresAfterDays?: number;
}

interface Contact {
  owner: string;
  nick?: string;
}

export class Member extends DurableObject {
  #plan = this.cell<Plan | null>("plan", null);
  #contact = this.cell<Contact | null>("contact", null);
  #file = this.cell<{ owner: string; content: Buffer } | null>("file", null);

  fill() {
    const fromProvider = { owner: "ann", locale: "de" };
    this.#plan.set({ owner: "ann" });
    this.#contact.set(fromProvider);
    this.#file.set({ owner: "ann", content: Buffer.from("hello") });
  }

  replaceContact() {
    this.#contact.set({ owner: "bob" });
  }

  @readOnly
  expiry() {
    return this.#plan.get()?.expiresAfterDays ?? "never";
  }

  @readOnly
  contact() {
    return this.#contact.get()?.owner;
  }

  @readOnly
  text() {
    return this.#file.get()?.content.toString();
  }
}
