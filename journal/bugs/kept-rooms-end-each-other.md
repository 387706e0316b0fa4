# Kept rooms ended each other below their limits

A tester of the connectors found it.

- **How it showed.** 160 kept TypeScript rooms of 10 MiB each had about 2,000 sockets closed in a minute, without a fault.
- **Cause.** Their processes had the limits that are meant for a single turn. One that held over 384 MiB was replaced with all its instances, and the host filled the next one by count alone.
- **Fix.** Kept instances live in processes that are started for them. Those may hold a quarter of the machine's memory, from 1 to 4 GiB, and a turn is charged only for what it adds. A new instance avoids a process that holds over 256 MiB.
- **Why not placement alone.** Rooms start small and grow, and after a failover many are placed before any has loaded. And V8's limit cannot be raised once a process has started.
- **Why a limit at all.** One instance that leaks would otherwise take the machine's memory. So a process that passes its limit is still replaced, and its instances then spread over others.
- **Cost.** A bundle with a kept type has one more idle process, and starts about 300 ms later. A leak now grows to that limit, in place of 384 MiB. The check is in the bundle, so one that 0.4.0 has built gets only the better placement.
- **Tests.** `typescript/test/kept-memory.test.ts`, and the script `connect/kept-rooms-end-each-other-below-their-limits`.
