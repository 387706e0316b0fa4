import { DurableObject, readOnly, type Json } from "tenure-objects";

type Folder = { content: Uint8Array; children: Folder[] };
type Page = { content: string; children: Page[] };

export class Archive extends DurableObject {
  #content = this.cell<unknown>("content", null);

  putTree({ tree }: { tree: Folder | Page }) {
    this.#content.set(tree.content);
  }

  putItem({ item }: { item: { content: Uint8Array } | { content: Json } }) {
    this.#content.set(item.content);
  }

  @readOnly
  saved() {
    const content = this.#content.get();
    return content instanceof Uint8Array ? `the bytes ${content}` : String(content);
  }
}
