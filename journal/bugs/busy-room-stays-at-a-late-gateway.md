# A busy room stays at a late gateway

**Found by** a tester, with `checks/defects/late-hosts/busy-room-stays-at-a-late-gateway.js`. It is **open**, and [the manual](../../docs/sites.md) states the limit.

**How it shows.** A site leaves a late gateway, and its HTTP calls and a quiet room are back at 40 ms within seconds. A room with 100 calls a second stays at 320 ms for as long as the gateway is late. So does a quiet one that has once used `sendTo`.

**The cause.** `Room.mayMove` needs a moment without an open call. The later the gateway, the longer each call is open, and nothing holds new calls back. Raw sockets and messages to particular sockets pin a room too.

**The test.** Only the script shows it.
