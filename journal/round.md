# The bug round after 0.4.0

This page says where the round stands, and what is left. [The changelog](../CHANGELOG.md) lists what is mended, and [the open bugs](open-bugs.md) what is not. The work on speed has not begun.

## The checks

- **The suite** passed on a fresh clone of 827872a8, with 7,578 tests in 19 minutes. Only the journal has changed since. The run before it had met [a fault of the schedules' harness](bugs/simulated-socket-outlives-its-loop.md).
- **[The check from outside](outside-runs.md#after-the-first-fixes-to-040)** kept every promise with `--faults known`. The longest owed wait was 3.6 s, and the longest of any kind 18.7 s, after all nodes were killed.
- **70 of the 78 scripts** that 0.4.0's testers left exit with 0. Each ran once, most of them beside the suite. `archive/restore-of-a-type-resets-unchanged-objects` is not among them: it needs the longer set-up of its copy here, and then passes. All 39 scripts of mended later finds that were run again exit with 0.
- `big-room-starves-its-edge` had a wait of 1.4 s on eight cores of its own, where 0.4.0 had 27 to 37.

These seven still show their bugs:

| Script | What it showed |
|---|---|
| `waits/restarted-host-is-swamped-beside-an-idle-standby` | A write waited 21.4 s, on eight cores of its own beside four other scripts. 0.4.0 had 24 to 51 s on a busy machine, and 9.1 s on a quiet one. The wait was not traced |
| `limits/many-senders-to-one-receiver-hold-up-their-hosts` | An unrelated message waited 56 s, on four cores beside the suite |
| `limits/turn-that-takes-entries-one-by-one-is-quarantined`, `limits/queue-slows-with-every-entry-that-has-passed` | Their objects are quarantined |
| `connect/kept-rooms-end-each-other-below-their-limits`, and the two of tldraw's photos | Sockets are closed again and again |

## What the testers found

No tester lost an acknowledged write from a running cluster.

| Testers of | New bugs | What became of them |
|---|--:|---|
| 0.4.0's core | 2 | Open: [answers end the caller's node](bugs/answers-to-calls-end-the-callers-node.md), and [an overload of calling turns](bugs/overload-of-calling-turns-serves-nobody.md) |
| 0.4.0's clients and deploys | 11 | Eight are mended. Open: [a first migration](bugs/first-migration-runs-anew-at-every-read.md), which is a wrong answer, [a slow reader](bugs/steady-slow-reader-of-a-stream-is-cut-off.md), and [a client's clock](bugs/client-blames-its-clock-for-a-long-stream.md) |
| 0.4.0's operator's tools | 7 | Mended |
| The fixes of objects, rooms and deploys | 9 | Mended. The fixes had caused seven. The worst closed every editor of a Yjs room 5 s after any deletion |
| The fixes of the history and erasure | 6 | Mended. The fixes had caused five. The worst wrote an archive in mid-upgrade that 0.4.0 could not read |
| The fixes of storage, credentials and outages | 0 | Two sentences of the manual were wrong |
| A record against the promises | 4 | Mended. One was that archive again |
| The fixes of those fixes | 7 | Two, of async timers, are mended, and that has had no tester. [Five are open](bugs/what-the-second-fixes-have-left.md) |

The record had five runs on four regions, two of them across the rolling upgrade, with 119,000 attempts and 40 faults. It did not judge the limits on time, since its cores were full, nor sites, TLS, clocks, disks' faults, imports or whole restores.

## Decisions with a cost

- [A node with one or two cores](cold-code.md) has only the quick compiler, and pays 1.45 times the CPU for a warm request. Parking code in tier 2 cost nothing, but missed the 10 s with four or five JVMs on two cores. Any figure for such nodes is now out of date.
- [A kept instance's forgery](kept-instances-and-keys.md) that is answered below 400 uses up its key unless the fields can be compared. That narrows the promise about strangers, also for every TypeScript bundle of 0.4.0. A repeat with other headers gets no body, which is an exception to the contract.
- [The archive slows writes](the-archive-belongs-to-the-cluster.md) while its place is behind, which changes promise 153.
- [Operators' commands need a warrant](warrants.md). Nothing warns before the format rises that an edge lacks a token for that.
- One kind of unedited export of 0.4.0 [is refused](values-as-json.md), since it cannot be told from an edited one.
- The cost of the fixes on the warm path has not been measured.

## What is left

**Wrong answers.** [The first table of the open bugs](open-bugs.md#lost-data-and-wrong-answers) has them. Nobody has yet tried to mend the first migration, FTS5's words, the named call after an alarm's throw, the retries of old formats, the Java default, or the call that runs after its 504.

**Outages.** These have not been worked on:

- Late hosts that keep their objects, `/readyz` by a timer, and the wait after all nodes restart.
- The limits: many senders to one receiver, reads behind removed entries, kept rooms that end each other, and tldraw's photos.
- The check from outside still owes nothing to a node that is not ready, and does not print the hypervisor's time.

**Crashes.** Object code that ends hosts, a suite for HTTP/2's conformance, and a fuzzer's run on the log's decoders. Five older scripts still do not set up, and nor do `repeat-is-denied-by-another-jar` and `shape-change-erases-data`.

**Tests.**

- Several open bugs have no test that is expected to fail. The open bugs say "None" for them. Others have only a script.
- Some new tests were not seen to fail without their change: the first Java tests of Yjs rooms and of recorded migrations, `RenewedIdSecretTest`, `PurgeProgressTest`, `OldCursorTest`, and most of `ArchivePlannerTest` and of the snapshots of fields.
- A second reader compared every changed test with 0.4.0's, and found four that had become weaker. They are as strict again. Another checked the later fixes of two harnesses: [nginx's port](bugs/two-nginx-tests-share-a-port.md) and [a simulated socket](bugs/simulated-socket-outlives-its-loop.md).
- The stricter gate for `vouch` has passed 143 seeds of `schedules --rounds vouching`. It should have a few hundred.
- Buckets with versions were tested only against mocks.

The version is still 0.4.0.
