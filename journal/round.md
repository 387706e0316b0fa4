# The bug round after 0.4.0

This page says where the round stands, and what is left. [The changelog](../CHANGELOG.md) lists what is mended, and [the open bugs](open-bugs.md) what is not.

## The checks

- **The suite** passed on a fresh clone of 5c191a9d, with 7,929 tests in 22 minutes. Only the journal has changed since. Earlier runs had failed for [a power cut after a pause](bugs/power-cut-after-a-pause-loses-nothing.md), for [a queue that never counted as overloaded](bugs/queue-that-refills-in-bursts-is-never-overloaded.md), and for a test's stand-in that lacked a new method. A run beside much other work was stopped. It had failed `RollingRestartTest`, `ErasureTest` and torture's floods, which were not traced, and pass on a quiet machine.
- **[The stricter check from outside](outside-runs.md#after-the-work-at-the-limits)** kept every promise with `--faults known`, before the last five fixes. The longest owed wait was 5.4 s, and the longest of any kind 21.3 s, after all nodes were killed and one stayed down for 9.5 s. Its other three commands have not run.
- **`checks/upgrade.js`** passed as a rolling upgrade from 0.4.0, before the last fixes of alarms, deploys and imports.
- **All 78 scripts** that 0.4.0's testers left exit with 0 on that commit. Each ran once, and `archive/restore-of-a-type-resets-unchanged-objects` as its copy here. Beside 100,000 senders, an unrelated message now waits 2.2 s, where it waited 62.
- **172 of the 537 older scripts** that need no earlier release or further program have run, those about calls, keys, storage, SQL and values first. 159 exited with 0. Two show known issues, and one needs a later Node. Ten were stale, and have been mended or, in one case, deleted. No second reader has read those changes. `turn-with-many-small-writes-ends-a-tenancy` still does not set up on shared cores.
- **The fuzzer** found nothing in [the log's decoders](node-log.md), and **`h2spec`** passes [139 of 147 cases](http2.md).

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
| 0.4.0's core | 2 | One is mended. Open: [an overload of calling turns](bugs/overload-of-calling-turns-serves-nobody.md) |
| 0.4.0's clients and deploys | 11 | Mended |
| 0.4.0's operator's tools | 7 | Mended |
| The fixes of objects, rooms and deploys | 9 | Mended. The fixes had caused seven. The worst closed every editor of a Yjs room 5 s after any deletion |
| The fixes of the history and erasure | 6 | Mended. The fixes had caused five. The worst wrote an archive in mid-upgrade that 0.4.0 could not read |
| The fixes of storage, credentials and outages | 0 | Two sentences of the manual were wrong |
| A record against the promises | 4 | Mended. One was that archive again |
| The fixes of those fixes | 7 | Mended. The two of async timers have had no tester since |
| The later fixes of SQL, alarms, deploys, imports, erasure and restores, and the fixes of those | 19 | Mended, but for some cases of [an overridden initializer](bugs/overridden-initializer-is-believed.md) and of edited values |
| The quicker failover, gateways, late hosts and readiness | 7 | Mended, but [some rooms stay at a late gateway](bugs/busy-room-stays-at-a-late-gateway.md) |
| The core at its limits | 3 | Mended. The worst kept a dead host's objects down while its shard's leader kept pausing |
| Clients, connectors and objects' code | 5 | Mended. The worst [saved a refused call](bugs/refused-turn-goes-on-in-the-next.md). Three of its leads were bugs too |
| The operator's tools, and the upgrade from 0.4.0 | 4 | All came with a jurisdiction's declaration. Three are mended, and [one only for readers who look for it](bugs/late-feed-deletes-living-objects.md) |
| A second record against the promises | 3 | Mended. The worst charged a card twice after a crash |
| The fixes of calls and messages at the limits | 7 | Six came of the fixes. Three of those went with [a limit that was removed](bugs/overload-of-calling-turns-serves-nobody.md), and two with [a rule that was replaced](bugs/barred-callee-books-twice.md) |
| The fixes of reads, timers and kept memory | 6 | Four are mended, one partly, and tldraw's very large change is open |
| The fixes of deploys, imports and erasure | 7 | Five are mended. The worst again kept an upgraded cluster from serving. Two are cases that a deploy still misses |
| The fixes of those fixes | 6 | All came of the fixes, and are mended |
| The last fixes | 2 | Both in a reader's timers. One came of the fix and is mended, with no tester since. [The other](bugs/readers-slow-message-drops-a-debounced-edit.md#what-is-open) is open, and 0.4.0 has it too |

The second record had twelve runs with about 185,000 acknowledged writes, with sites, TLS between nodes, stepped clocks, disks' faults and short pauses. Its cores were shared, so it says little about waits. It had no loss of power, lossy link, flood or HTTPS.

The first had five runs on four regions, two of them across the rolling upgrade, with 119,000 attempts and 40 faults. It did not judge the limits on time, since its cores were full, nor sites, TLS, clocks, disks' faults, imports or whole restores.

## Decisions with a cost

- [A node with one or two cores](cold-code.md) has only the quick compiler, and pays 1.45 times the CPU for a warm request. Parking code in tier 2 cost nothing, but missed the 10 s with four or five JVMs on two cores. Any figure for such nodes is now out of date.
- [A kept instance's forgery](kept-instances-and-keys.md) that is answered below 400 uses up its key unless the fields can be compared. That narrows the promise about strangers, also for every TypeScript bundle of 0.4.0. A repeat with other headers gets no body, which is an exception to the contract.
- [The archive slows writes](the-archive-belongs-to-the-cluster.md) while its place is behind, which changes promise 153.
- [Operators' commands need a warrant](warrants.md). Nothing warns before the format rises that an edge lacks a token for that.
- One kind of unedited export of 0.4.0 [is refused](values-as-json.md), since it cannot be told from an edited one.
- [An alarm keeps its named calls' keys](named-calls.md#an-alarm-that-throws) after a throw. That keeps the promise of once, but breaks a program that followed 0.4.0's sentence to the contrary, and refunds before it throws.
- [Sites and gateways wait less](one-wait-for-company.md), for three quarters more packets at a gateway, and up to a fifth more CPU in all.
- [An alarm saves each independent call before it leaves](bugs/barred-callee-books-twice.md), at one commit each. A call that gets no answer can leave an alarm stuck that 0.4.0 would have started afresh. That is a new bug, and was taken for the lesser one, since the old one charged twice.
- [Senders to one receiver wait in line.](bugs/many-senders-hold-up-their-hosts.md) If their host dies meanwhile, their messages go on within 30 s, and not 3.
- [A jurisdiction's objects are unpacked in memory](bugs/restore-unpacks-a-jurisdictions-objects.md). A large restore or import then needs `--unpack-in`, and single objects need the cluster's place too. Both break commands that worked under 0.4.0.
- A handler's 407 reaches a plain `fetch` as 403 with a header, where it was a network error.
- A reader's timer is [postponed if it looks like a writer's](bugs/readers-slow-message-drops-a-debounced-edit.md). That compares the text of callbacks, which is a guess, and it brought three bugs of its own. It should be replaced.
- What these fixes cost at `peak` has not been measured.

## What is left

**Wrong answers.** [The first table of the open bugs](open-bugs.md#lost-data-and-wrong-answers) has them. These have a fix left to try: a reader's timer, a copy that is behind at a declaration, the cases of an added member that a deploy misses, the answers that are kept when a caller's host dies, and calls between objects that have no recorded shape.

**Outages.**

- An overload of calling turns serves nobody. A limit that went by time-outs refused sound loads in five ways, and was removed.
- A store with short pauses [keeps the shards that it leads](lateness.md), and a lost region's lead can go to an overloaded store. An edge in a process of its own still turns ready after 8 s, however cold it is. `SlowStart` and `TurnDelays` still stand beside the measured lateness.
- Overwrites can still fill a tight disk, since no writer is refused.
- These waits have not been traced: alarms that were up to 59 s late in [a run with features](outside-runs.md#the-run-with-operators-with-its-features), writes that timed out for 25 s while a node started cold, and reads of a flooded receiver that went unanswered for 30 to 120 s. All were on crowded cores.

**Crashes.** Object code still [ends one host after another](holding-back.md#what-is-open).

**Not tried by any tester:** shards of several GB, a flood together with a failover, rooms of over 18,000 sockets, React under faults, and refills on tight disks. No tester has tried the last two fixes, of a reader's pause and of a queue that refills in bursts, nor the limits on early merges and kept memory as they now are. Testers only read the new searches for alarms, the count of a lost leader's silence, and the rule for connections that ignore `Retry-After`.

**Tests.**

- Several open bugs have no test that is expected to fail. The open bugs say "None" for them. Others have only a script.
- Many new tests were not seen to fail without their change, above all those that were expected failures before. The fix for an erasure that waits for a declaration has only its script.
- The changes to an alarm's keys have no model. Nor has [a standby's opening](what-a-takeover-costs.md) as a renewal.
- Torture still accepts any `missed` frame. The run with operators demands and explains them.
- The stricter gate for `vouch` has passed 143 seeds of `schedules --rounds vouching`. It should have a few hundred. The schedules' narrower excuse has passed only the suite's seeds and one more.
- `BankStormTest` has 40 calm seeds, and about one in 150 shows [an open time-out](bugs/call-between-busy-objects-times-out.md). So any change of simulated timing fails it about one time in four.
- `SmallHeapTest` once failed beside other work, and was not traced.
