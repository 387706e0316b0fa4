# The bug round after 0.4.0

This page says where the round stands, and what is left. [The changelog](../CHANGELOG.md) lists what is mended, and [the open bugs](open-bugs.md) what is not.

## The checks

- **The suite** passed on a fresh clone of bd6f1e2d, with 7,774 tests in 23 minutes. Only the journal has changed since. The run before it, beside other work, had four failures: a lint, [a test that needed a lucky seed](bugs/planted-epoch-bug-needed-a-lucky-seed.md), [a time-out in the bank storm](bugs/dropped-key-read-stops-a-chain.md), and a 503 in `SmallHeapTest`. That last one was not traced. It passed twice on cores of its own, and in the final run.
- **72 of the 78 scripts** that 0.4.0's testers left exit with 0. Each ran once, 27 of them before the last fixes of readiness and of a site's guesses. `archive/restore-of-a-type-resets-unchanged-objects` ran as its copy here. `waits/restarted-host-is-swamped-beside-an-idle-standby` now has a wait of 2.8 s, where it had 21.
- **[The stricter check from outside](outside-runs.md#the-stricter-check-after-the-work-on-speed)** kept every promise with `--faults known` at adae9137. The longest owed wait was 6.9 s, and the longest of any kind 22.4 s, after all nodes were killed.

These six still show their bugs:

| Script | What it showed |
|---|---|
| `limits/many-senders-to-one-receiver-hold-up-their-hosts` | An unrelated message waited 62 s, on four cores beside other scripts. The wait was not traced |
| `limits/turn-that-takes-entries-one-by-one-is-quarantined`, `limits/queue-slows-with-every-entry-that-has-passed` | Their objects are quarantined |
| `connect/kept-rooms-end-each-other-below-their-limits`, and the two of tldraw's photos | Sockets are closed again and again |

## The speed

| | |
|---|---|
| [On one machine](speed-beside-0.4.0.md) | A write through a site waits 7.5 ms above its floor, where it waited 12.8. `peak` is no worse. A frozen region is back after 6.7 to 7.9 s, and a frozen host after 3.9 to 4.8 s, which **both miss their targets.** Three later quiet runs of the host took 3.8 to 3.9 s |
| [At full size](full-size-again.md) | **No target was met, and there is no verdict.** The machines of the sites were full under both versions. A witness saw the 10 s broken, for 13.4 s. The leads do follow the heirs after 2 s, where they took up to 18. The room, and a gateway or site that freezes alone, were not run |

The next run at full size needs seven cores for each machine of sites, and about 45 minutes. Before it, find out why heirs that are short of cores took their objects more slowly than under 0.4.0. The run held 291 core-hours, and the comparisons on one machine took about 50.

## What the testers found

No tester lost an acknowledged write from a running cluster.

| Testers of | New bugs | What became of them |
|---|--:|---|
| 0.4.0's core | 2 | Open: [answers end the caller's node](bugs/answers-to-calls-end-the-callers-node.md), and [an overload of calling turns](bugs/overload-of-calling-turns-serves-nobody.md) |
| 0.4.0's clients and deploys | 11 | Nine are mended. Open: [a slow reader](bugs/steady-slow-reader-of-a-stream-is-cut-off.md), and [a client's clock](bugs/client-blames-its-clock-for-a-long-stream.md) |
| 0.4.0's operator's tools | 7 | Mended |
| The fixes of objects, rooms and deploys | 9 | Mended. The fixes had caused seven. The worst closed every editor of a Yjs room 5 s after any deletion |
| The fixes of the history and erasure | 6 | Mended. The fixes had caused five. The worst wrote an archive in mid-upgrade that 0.4.0 could not read |
| The fixes of storage, credentials and outages | 0 | Two sentences of the manual were wrong |
| A record against the promises | 4 | Mended. One was that archive again |
| The fixes of those fixes | 7 | Mended. The two of async timers have had no tester since |
| The later fixes of SQL, alarms and deploys | 6 | Three are mended, and one partly. Two were of [a fix that was undone](bugs/overridden-initializer-is-believed.md), whose older bug is open again |
| The later fixes of imports, erasure and restores | 10 | Seven are mended, one partly, and two are open |
| The fixes of those 16 | 3 | Two went with that fix. The worse kept an upgraded cluster from serving at all. [One is open](bugs/long-merge-step-counts-as-a-change.md) |
| The quicker failover | 2 | One, which the work had caused, is mended. [The other](bugs/stop-just-after-7-s-of-a-loss-strands-shards.md) is open, and 0.4.0 has it too |
| Gateways, late hosts and readiness | 5 | Three are mended. Open: [equally late hosts](bugs/equally-late-hosts-give-all-objects-to-one.md), and [a busy room](bugs/busy-room-stays-at-a-late-gateway.md). No tester has tried these last four fixes, nor those of [the turn that starts over](bugs/turn-that-starts-over-never-fits.md) and [the dropped read of a key](bugs/dropped-key-read-stops-a-chain.md) |

The record had five runs on four regions, two of them across the rolling upgrade, with 119,000 attempts and 40 faults. It did not judge the limits on time, since its cores were full, nor sites, TLS, clocks, disks' faults, imports or whole restores.

## Decisions with a cost

- [A node with one or two cores](cold-code.md) has only the quick compiler, and pays 1.45 times the CPU for a warm request. Parking code in tier 2 cost nothing, but missed the 10 s with four or five JVMs on two cores. Any figure for such nodes is now out of date.
- [A kept instance's forgery](kept-instances-and-keys.md) that is answered below 400 uses up its key unless the fields can be compared. That narrows the promise about strangers, also for every TypeScript bundle of 0.4.0. A repeat with other headers gets no body, which is an exception to the contract.
- [The archive slows writes](the-archive-belongs-to-the-cluster.md) while its place is behind, which changes promise 153.
- [Operators' commands need a warrant](warrants.md). Nothing warns before the format rises that an edge lacks a token for that.
- One kind of unedited export of 0.4.0 [is refused](values-as-json.md), since it cannot be told from an edited one.
- [An alarm keeps its named calls' keys](named-calls.md#an-alarm-that-throws) after a throw. That keeps the promise of once, but breaks a program that followed 0.4.0's sentence to the contrary, and refunds before it throws.
- [Sites and gateways wait less](one-wait-for-company.md), for three quarters more packets at a gateway, and up to a fifth more CPU in all.

## What is left

**Wrong answers.** [The first table of the open bugs](open-bugs.md#lost-data-and-wrong-answers) has them. Nobody has yet tried to mend a callee's kept answer, the unpacking of a jurisdiction's objects, the retries of old formats, or the call that runs after its 504. A tester also saw an alarm's unnamed callee repeat its own named call after each throw.

**Outages.**

- A store with short pauses [keeps the shards that it leads](lateness.md), and at full size that is the tail. An edge in a process of its own still turns ready after 8 s, however cold it is. `SlowStart` and `TurnDelays` still stand beside the measured lateness.
- The limits have not been worked on: many senders to one receiver, reads behind removed entries, kept rooms that end each other, and tldraw's photos.
- The stricter check from outside has run only with `--faults known`.

**Crashes.** Object code that ends hosts, a suite for HTTP/2's conformance, and a fuzzer's run on the log's decoders. Five older scripts still do not set up, and nor do `repeat-is-denied-by-another-jar` and `shape-change-erases-data`.

**Tests.**

- Several open bugs have no test that is expected to fail. The open bugs say "None" for them. Others have only a script.
- Some new tests were not seen to fail without their change: the first Java tests of Yjs rooms and of recorded migrations, `RenewedIdSecretTest`, `PurgeProgressTest`, `OldCursorTest`, and most of `ArchivePlannerTest` and of the snapshots of fields.
- A second reader compared every changed test with 0.4.0's, and found four that had become weaker. They are as strict again. Another checked the later fixes of two harnesses: [nginx's port](bugs/two-nginx-tests-share-a-port.md) and [a simulated socket](bugs/simulated-socket-outlives-its-loop.md).
- The stricter gate for `vouch` has passed 143 seeds of `schedules --rounds vouching`. It should have a few hundred.
- The changes for speed have passed the schedules only with the suite's seeds and about 28 more. [A standby's opening](what-a-takeover-costs.md) counts as a renewal, which was argued from the existing models and has none of its own.
- `BankStormTest` has 40 calm seeds, and about one in a hundred shows [an open time-out](bugs/call-between-busy-objects-times-out.md). So any change of simulated timing fails it about one time in three.
- Two second readers found ten tests or checks that the work on speed and its fixes had made weaker or wrong. They have been changed as those readers asked, except that the warning about a starved host stays removed.

The version is still 0.4.0.
