# A reader's socket that later wrote lost its `Tenure-Home`

## How it showed

A tester of the clients found it, and wrote `checks/defects/readers-socket-forgets-its-home.js`. A socket opens an unused name with `Tenure-Home: c` and a token that may only read. It then sends a token that may write, and writes. The object lived in the edge's own region, which breaks promise 21.

## Cause

A room took the region from the first of the sockets that were joining. [A reader's join creates nothing](reader-fills-the-stores-disks.md), so by the time of the write nobody was joining. A reader that joined together with a writer could also choose in the writer's place.

## Fix

The room takes the region of the member whose call ends its vacancy, or else that of the first joiner who may write (`Room.homeFor`).
If that member's region does not exist, [its call is refused](socket-with-an-unknown-home-creates-an-object.md).

## Cost

None.

## Tests

`ReadersSocketTest.itAskedForARegion…` and `aWriterJoinsAtTheSameMoment_…` fail without the fix. A third case has the region that does not exist. The script exits with 0.
A second tester had one of three readers with different homes write first, on 402 names while nodes were paused, and each object lived where its writer had asked. But a writer whose socket is refused makes a room of readers create the object in the region of their edge, which `checks/defects/refused-socket-creates-an-object.js` shows.
