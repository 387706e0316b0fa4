import { DurableObject, keepsInstance, readOnly, Rejected } from "tenure-objects";

const hashOf = async (text: string) => Buffer.from(await crypto.subtle.digest("SHA-256", Buffer.from(text))).toString("hex");

/** Stores a picture under its hash, and checks its title side by side with that. */
export class Gallery extends DurableObject {
  #pictures = this.map<string>("pictures");
  #visits = this.cell("visits", 0);

  async add({ title, picture }: { title: string; picture: string }) {
    await Promise.all([this.#store(title, picture), this.#check(title)]);
  }

  async #store(title: string, picture: string) {
    this.#pictures.set(await hashOf(picture), title);
  }

  async #check(title: string) {
    if (title.startsWith("rude")) throw new Rejected("mind your language");
  }

  visit() { return this.#visits.update((n) => n + 1); }

  @readOnly
  titles() { return [...this.#pictures.all().values()]; }
}

@keepsInstance()
export class KeptGallery extends Gallery {}
