import { DurableObject, type Json } from "tenure-objects";

export class Price extends DurableObject {
  get({ raw }: { raw: boolean }): Json {
    return { euros: raw ? (JSON as any).rawJSON("1.10") : 1.1 };
  }
}
