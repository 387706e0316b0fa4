// Happens: a turn calls deleteObject(), reads SQL, and removes a map's entry, which is gone already. The object is listed again, and has a new database.
// Should: it stays deleted, since the turn has stored nothing. With --control it reads no SQL, and does.
const fs = require('fs');
const { check, defect, control, tmp, THREE_NODES, Cluster, write, request, must, jar } = require('../lib');
const { FLAGS } = require('../lib/history');

check(async () => {
  fs.writeFileSync(`${tmp}/Room.java`, `import io.tenure.api.*; public final class Room extends DurableObject {
    private final DurableMap<String> guests = map("guests", String.class);
    public Room() { sql().migrate(1, "CREATE TABLE lines (text)"); }
    public void join() { guests.put("ann", "Ann"); sql().execute("INSERT INTO lines VALUES ('hello')"); }
    public void leave() {
      deleteObject();
      guests.remove("ann");
      emit(${control ? '0' : 'sql().query(Long.class, "SELECT count(*) FROM lines")'});
    } }`);
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar(`${tmp}/Room.java`)], flags: FLAGS, heap: '512m' });
  await must(write(a, 'room/lobby/join'));
  await must(write(a, 'room/lobby/leave'));
  const listing = JSON.stringify(await must(request(a, 'GET', '/v1/admin/objects/room')));
  if (listing.includes('lobby')) defect(`the listing is ${listing}`);
  return `the listing is ${listing}`;
});
