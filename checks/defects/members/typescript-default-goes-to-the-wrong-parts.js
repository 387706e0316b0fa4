// Happens: a stored part misses its @ifAbsent if another part lacks an optional member of that name, or if it also fits a smaller option of its union. A Partial<Item> gets Item's default, so a saved patch now changes a member that it had left alone.
// Should: just the parts that were stored before the member existed get the default (typescript.md).
const { check, defect, rebuilt, must } = require('./lib');

check(async () => {
  const read = JSON.stringify(await must(rebuilt(`interface Item { text: string; «/** @ifAbsent false */ done: boolean» }
    interface T {
      billing: { country?: string };
      shipping: { city: string; «/** @ifAbsent "US" */ country?: string» };
      patch: Partial<Item>;
      offer: { id: string } | { id: string; price: number; «/** @ifAbsent "EUR" */ currency: string» };
    }
    export class Box extends DurableObject {
      #c = this.cell<T | null>("c", null);
      put() { ‹this.#c.set({ billing: {}, shipping: { city: "x" }, patch: { text: "x" }, offer: { id: "a", price: 5 } });› }
      touch() { return this.#c.get(); }
    }`)));
  const wanted = { billing: {}, shipping: { city: 'x', country: 'US' }, patch: { text: 'x' }, offer: { id: 'a', price: 5, currency: 'EUR' } };
  if (read !== JSON.stringify(wanted)) defect(`the value reads as ${read}`);
  return `the value reads as ${read}`;
});
