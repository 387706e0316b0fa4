# A closed socket stayed in memory, uncounted, until its calls ended

Who found it was not recorded.

## How it showed

By reading, and in `PortGuardTest`. A client opens a socket, makes a call or only waits for its seat, and hangs up. While the owner is silent the lane keeps that socket for 10 s. The client could repeat this without limit.

## Cause

A connection gave back its 10 KiB of the heap when it closed. Its call counts for half a KiB, and a lane may have 100,000 of those.

## Fix

A socket keeps its share until its calls, its join and its `onConnect` have ended (`ConnectionPermit`). A call over HTTP already let go of its connection.

## Cost

An edge that is at its limit of connections takes a replacement for such a socket up to 10 s later.

## Tests

`PortGuardTest.socketsCloseWhileTheOwnerIsSilent_theyKeepTheirRoomUntilTheLaneLetsGo`, which fails without the fix.
