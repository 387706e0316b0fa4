# A busy room stayed at a late gateway

**Found by** a tester, with `checks/defects/late-hosts/busy-room-stays-at-a-late-gateway.js`. It is **mended in part**, and [the manual](../../docs/sites.md) states the limit that is left.

**How it showed.** A site left a late gateway, and its HTTP calls and a quiet room were back at 40 ms within seconds. A room with 100 calls a second stayed at 320 ms for as long as the gateway was late. So did a quiet one that had once used `sendTo`.

**The cause.** `Room.mayMove` needed a moment without an open call. The later the gateway, the longer each call is open, and nothing holds new calls back.

**The fix.** A room now leaves a late gateway with its calls open, and sends them again in order and under their keys, as it does when a gateway is lost. A room that only returns to a better way still waits for a quiet moment.

That also holds for a second choice that turns late, which a run on real processes showed.

**The cost.** Those calls wait once for the new subscription.

**What is open.** Raw sockets and messages to particular sockets still pin a room. A new subscription would close the first, and tell the others that they may have missed a message. So the script still exits with 1, for its greeting room.

**The test.** `GatewaysTest.theGatewayIsLateAndARoomAlwaysHasOpenCalls_…`.
