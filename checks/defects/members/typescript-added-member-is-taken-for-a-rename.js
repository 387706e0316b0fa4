// Happens: code stores a User as a { id }, without a cast. The type gains an optional member, and the value is refused: "has 'name' and lacks 'level'". The same follows a member that was removed in any earlier version. ac941e04 served it.
// Should: it is read, and the member is undefined in it (typescript.md). (--control stores no further member.)
const { check, defect, control, rebuilt, show } = require('./lib');
check(async () => {
  const answer = await rebuilt(`export class Box extends DurableObject {
      #seats = this.map<{ id: string«; level?: number» }>("seats");
      put() { const user = { id: "a"${control ? '' : ', name: "Ann"'}«, level: 1» }; this.#seats.set("k", user); }
      touch() { return this.#seats.get("k")?.‹id›«level» ?? 5; }
    }`);
  if (answer.status !== 200) defect(answer.body.detail);
  return show(answer);
});
