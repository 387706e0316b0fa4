# One kept object held its memory many times

A tester found it in [the fix for kept rooms](kept-rooms-end-each-other.md), before that was released.

- **How it showed.** An object of 250 MiB had its instance replaced twice a second, and its host's Node processes came to hold over ten times that.
- **Cause.** A process heard of ended instances only with its next turn. One that counted as full got no new instance, and so no turn. Nothing limited the sum of all such processes either.
- **Fix.** When an instance ends in a full process, the host closes that process if it has no other, and otherwise tells it within 100 ms. The process then collects its garbage. `KeptMemory` ends the largest process while those of all bundles together hold over half of the machine's memory, or 1 GiB if that is more.
- **Cost.** A full process may spend a thirtieth of its time on such collections. One whose heap is over 512 MiB leaves them to V8, since they would take much of a turn's time.
- **Tests.** `KeptMemoryTest`, `typescript/test/kept-memory.test.ts`, and the script `connect/one-kept-object-holds-its-memory-many-times`.
