# Runs of the check from outside

Every run, in order, each made once. The first 17 are of d105f5d5, on 5 January 2027, on ten cores of a shared virtual machine with one disk, so timings are noisy.
The check was still being written, so runs 1 to 9 had fewer faults and other floods, and a seed gave another order. *Then* is the verdict as first printed, and *now* that on the same record after the corrections below.
**None of them lost a write or gave a wrong answer to a call.** The only wrong answers came from the admin lookup (40).

| | Options, besides `--pin` unless it says otherwise | Requests | Then | Now | |
|--:|---|--:|---|---|---|
| 1 | `--faults kill,backup` | 65,000 | 18 | kept | The judge was not written yet, and was run afterwards. See *a* |
| 2 | `--seed 1 --rate 1500`, 25 faults | 1,778,000 | **40** | **8, 40** | 8: 12.8 s after a plain restart (in `backup`), and 11.7 s after `last-copy` |
| 3 | `--seed 2 --layout apart --secure --rate 400 --key-window 40`, three faults, not pinned | 75,000 | kept | kept | A trial at low priority, for four minutes beside run 2. The recorder was 2.4 s late |
| 4 | `--seed 2 --layout apart --secure --key-window 40`, 28 faults | 1,499,000 | 17, **31** | **8, 31** | 8: 15.6 s in `region-lost-long`, 13.8 s in `oldest-disk`, 11.2 s in `partial-and-kill`. 31: 13.7 s. See *b*, *c* |
| 5 | `--seed 3 --faults flood,socket-flood,fill,let-in-then-kill,old-disk,all-killed` | 418,000 | 9, falsely | **9** | 13.0 s with turns of 1 ms, but the recorder was 2.0 s late. See *d* |
| 6 | `--seed 4`, `move-from-frozen` and two floods of 20 ms turns | 135,000 | **40** | **40** | The floods held up no other object for more than 0.8 s |
| 7 | `--seed 5 --cores 2 --rate 1200 --faults fill,fill,old-disk,all-killed` | 362,000 | **31** | **8, 31** | 8: 17.8 s in `old-disk`, for the busiest object, which had just been moved there. See *e* |
| 8 | `--seed 6 --rate 300 --objects 300 --key-window 40`, four of `mix` and four others, not pinned, with `--idle-release=2s --checkpoint-bytes=1000000 --shards-per-store=2 --host-threads=2` | 593,000 | 8, 31 | 8, 31 | All on three cores, which were full even before the first fault, so its waits mean nothing. All else was kept, a restore too |
| 9 | `--seed 7 --cores 2 --rate 600 --faults socket-flood,flood` | 110,000 | **9** | **9** | 13.9 s and 25.2 s |
| 10 | `--cores 2 --rate 1200 --faults move-from-frozen:400,socket-flood:700,flood:701,fill,fill,old-disk:502,all-killed:503` | 529,000 | **9, 40** | **9, 40** | 9: 14.7 s and 27.1 s. `old-disk` cost only 4.9 s this time |
| 11 | `--seed 3 --secure --faults freeze,silent-death,isolate-region,partial,let-in-then-kill,rolling,mix` | 392,000 | **40**, 52 | **40** | 40 came by itself, in `mix`, after freezes of 3 to 5 s. See *f* |
| 12 | `--cores 2 --rate 1200 --faults fill,fill,moved-to-restarted:500,moved-to-restarted:501` | 353,000 | **8** | **8** | 9.3 s, and then 13.0 s |
| 13 | The same, without the last fault | 290,000 | **8** | **8** | 11.0 s |

The runs of the finished check, and those of later commits, are further down.

`mutate.js` ran three times on record 1: 37 of 37 caught; then 36, because correction *b* had come to excuse the spoilt answer, which was moved; then 37.

## Corrections to the check

- *a* It wanted `Tenure-Owner` on a read of a name that was never written. No activation answers that.
- *b* It wanted answers within 16 s from an edge that had just started, and did not yet pass `/readyz/edge`. Such an edge took over 20 s.
- *c* Under `--secure`, 900 handshakes at once stalled the recorder for 2.5 s, so floods now open their connections gradually. A second fault of the same kind reused the first one's names, and so missed 40.
- *d* It counted time in which the client had not been asking. Later it counted time at an edge that was cut off.
- *e* It timed only how long an object took no write from anybody. It now also times each write, as `guarantees.md` does. That is stricter.
- *f* It wanted 403 for a write with a token that may only read. Only the owner knows the method, so in an outage 504 is right too. Nothing was applied.
- *g* It excused a turn that had frozen just after its lease was checked. But if that turn had made a new instance, it took that for the newest, and blamed the rightful owner's next turns (2 of 663,156, in `move-from-frozen:400`). An instance that begins on an old version now replaces none, and its own later turns count as breaches. An independent review confirmed this from the record, and made the change. On that record `mutate.js` still catches a turn on an old copy, and also a new case, an instance that outlives its successor.

## What is broken

| Promise | Shortest command: `node checks/outside/run.js --pin` and | |
|---|---|---|
| 40 | `--faults move-from-frozen:400` | A leader that was frozen or cut off answers the lookup from its own rows, for up to 3 s after it wakes |
| 9 | `--cores 2 --rate 600 --faults socket-flood:700,flood:701` | Turns of 3 ms fill the host's loop, and all objects of that host share one limit and one queue at the edge |
| 8, 31 | `--cores 2 --rate 1200 --faults fill,fill,moved-to-restarted:500,moved-to-restarted:501` | A restarted node is given objects while it is cold and still applying its log. The waits are near the limit, so compare them, and not just the verdict |

## Runs of the finished check

Also of d105f5d5, each made once, on ten cores while other tests used the rest of the machine. None lost a write or gave a wrong answer to a call.

| | Options, besides `--pin` | Requests | Broken | |
|--:|---|--:|---|---|
| 14 | `--seed 1` | 1,805,000 | **8, 9, 40** | 8: 14.4 s in `last-copy:117`, and 11.1 s in `half-isolate:122`, a one-way cut of a region. 9: 12.2 and 17.4 s |
| 15 | `--cores 2 --rate 1200 --faults known` | 618,000 | **9, 40** | 9: 12.6 s. Restarts cost at most 4.6 s this time |
| 16 | `--faults half-isolate:122,last-copy:117` | 77,000 | **40** | The one-way cut cost 9.9 s, and `last-copy` 4.9 s |
| 17 | `--seed 2 --layout apart --secure --key-window 40` | 1,639,000 | **8, 9, 17, 40** | 8: 10.2 s in `restart-then-kill:214`. 9: up to 21.7 s. 17: 792 late answers, after 16 to 17 s in those printed, probably in `slow-flood`; but the recorder was itself up to 2.5 s late, so that one is doubtful |

## Runs of 21586e2f

This commit has most of the fixes for lost data, and none for slow failovers or floods. Each run was made once, on ten cores while other tests used the rest of the machine. None lost or doubled a write, and 40 was kept in all.

| | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 18 | `--cores 2 --rate 1200 --faults known` | 646,000 | **1** (see *g*), **8, 9, 31** | 8: 12.5 s in `moved-to-restarted:500`. 9: 10.0 s in `socket-flood:700`. 31: 10.4 s |
| 19 | `--seed 1` | 1,806,000 | **8, 9, 11, 31** | 8: 20.3 s in `last-copy:117`. 9: 15.8 s in `flood:130`, 11.6 s in `socket-flood:116`. 31: 13.3 s. `half-isolate:122` cost 9.5 s |
| 20 | `--seed 2 --layout apart --secure --key-window 40` | 1,594,000 | **8, 9, 11, 14, 31** | 8: 15.0 s in `oldest-disk:217`, 11.4 s in `restart-then-kill:214`. 9: 20.4 s in `flood:227`, 14.4 s in `socket-flood:226`. 31: 11.0 s |

- **11, new.** Five hosts halted with a `NullPointerException` in `CallJournal`. A turn's call to another object timed out while it waited at the output gate, and derived its rival key from the journal when the gate opened.
  The bug came with 4efa0365. 7e501187 derives the keys earlier, and these runs were made without it.
- **14, new.** Eleven fresh keys got `key_expired`, as if tokens had been turned on or off. In the four that were traced, an operator's `DELETE` had used the same key on that object.
  Since 4efa0365 a key that has no caller counts against every caller, and an operator's has none.
- **8 and 31.** In `moved-to-restarted` and `last-copy`, a restarted host was given objects while its node was still applying its logs. The waits of run 20 were not traced.
- *g* The judge seems to blame the wrong turn. A host froze between two runs of one turn, and the next run left its trace 1.1 ms after the host woke, unheard. The judge excuses such a turn. But its instance was new, so the judge took it for the newest, and
  flagged two reads of the rightful owner. The judge in this folder has since been corrected, and finds 1 kept on the same record.

### Further runs

These are first trials of [the further faults](../checks/outside/further/README.md) on 21586e2f, with `--further --objects 200 --warm 10`. In runs 21 to 26, with `--rate 20`, the three nodes and the check shared one core, which was full before the first fault.
So their waits, and their breaches of 8, 9, 17 and 31, say nothing about the product. Runs 27 to 29 had three or four cores each, and `--rate 100`. None has yet had ten cores and the full load.

| | Faults | Requests | Broken | |
|--:|---|--:|---|---|
| 21 | `wrong-arguments,cycles,first-writes,socket-hooks`, and three more | | cut short | It was too slow, and the usual judge did not run. 23, 27, 28 and 37 were kept. It flagged 1 seven times, each for two reads that shared one turn, which is allowed. That was corrected |
| 22 | `two-old-disks,two-missing-volumes,old-and-empty-disks,old-disks-of-two-voters` | 161,000 | 8, 17, 31 | Nothing was lost, and no `vouch` was needed. The longest wait was 36.9 s |
| 23 | `replace-dead-node,join-and-drain` | | cut short | The check gave `remove` several addresses, and it takes one. That was corrected |
| 24 | `yjs,first-writes,changed-jars` | 107,000 | 8, 17 | 1, 14, 29 and 39 were kept. 23.7 s |
| 25 | `replace-dead-node,join-and-drain` | 42,000 | 8, 17 | 46 was kept. 22.2 s |
| 26 | `send-ahead,unread-http2,empty-frames,long-urls,resume-and-hang-up,endless-headers,link-garbage` | 37,000 | 8, 9, 17 | No node ended, so 50 was kept. Waits reached 40.8 s in `unread-http2`, so this one most needs a run with enough cores |
| 27 | `twin,status` | 102,000 | **11** | 48 and 49 were kept. The surviving node halted, by the bug described above. The longest wait was just under 10 s |
| 28 | `damaged-backup,runaway-code,damaged-files` | 12,000 | kept | 2.5 s |
| 29 | `token-expires,crowd-of-callers,wrong-arguments,socket-hooks`, with `--secure` | 18,000 | kept | 5.3 s |

## A run of 40710b22

It has the cures for the two new breaches above, of 11 and 14. It had ten cores, while the project's tests used the rest of the machine.

| | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 30 | `--seed 2 --layout apart --secure --key-window 40` | 1,614,000 | **8, 9, 17, 31** | 8: 16.4 s in `oldest-disk:217`, 14.3 s in `region-lost-long:219`, 10.5 s in `restart-then-kill:214`. 9: 25.7 s in `flood:227`, 20.0 s in `socket-flood:226`. 31: 14.0 s |

No node ended, and every other promise was kept. 519 answers took over 16 s (17). Those printed fell in `slow-flood:221`, when the recorder was itself 3.6 s late, as in run 17. None of the waits was traced.

## Runs of 3e49c6eb

This commit has no fixes yet for floods, restarted hosts or slow elections. Each run was made once, with the check as it was at d105f5d5, on ten cores while other tests filled the rest of the machine. None lost or doubled a write or gave a wrong answer, and no node ended.

| | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 31 | `--cores 2 --rate 1200 --faults known` | 711,000 | **8, 9, 31** | 8: 27.3 s in `moved-to-restarted:501`, 16.8 s in `old-disk:502`, 16.3 s in `move-from-frozen:400`, and 14.9 s before any fault. 9: 16.2 s in both floods. 31: 22.0 s |
| 32 | `--seed 1` | 1,744,000 | **8, 9, 31** | 8: 23.1 s in `last-copy:117`, 20.3 s in `oldest-disk:115`, 20.0 s in `empty-disk:110`, 14.2 s in `kill:118`. 9: 25.5 s in `flood:130`, 13.0 s in `socket-flood:116`. 31: 26.5 s |
| 33 | `--seed 2 --layout apart --secure --key-window 40` | 1,053,000 | **1** (see *g*), **8, 9, 17, 25, 31** | 8: 16.8 s in `rolling:210`, 15.8 s in `oldest-disk:217`, 11.5 s in `restart-then-kill:214`, 11.2 s in `region-lost-long:219`. 9: 13.6 s in `socket-flood:226`, and see below. 31: 25.4 s |

The waits of over 8 s in runs 31 and 32 were traced in the record and the nodes' logs. They have these causes:

- **A busy object stays throttled long after a short stall.** This is new. An object with 25 to 50 cheap calls a second stalls for a few seconds, because its host is cold or late, or it moves. Its host takes that for the object's own pace, and refuses calls.
  The edges then limit it to very few calls at a time, each of which holds its place until it has committed. In run 31 one such object served 0.5 to 16 calls a second for 20 s, and 100 a second once the limit had gone. A refused write gains nothing by its wait, so one was refused 25 times.
  That gave the longest wait in five faults of run 31, and prolonged seven of run 32.
- **A restarted host is given objects while it is cold and its node applies its logs.** That explains `last-copy`, where the leaders were back within 2 s of the heal, and `oldest-disk`, where the host owned objects before its replicas knew that they were behind.
  It also explains the waits in `old-disk`, `empty-disk`, `kill`, `backup`, `rolling`, `cut-then-kill` and `partial-and-kill`, and the late alarms.
- **Bystanders share a flood's limits,** both at the flooded host and at the edges.
- **A region that hears nobody** (`half-isolate:122`, 9.7 s) costs 3.1 s until its leaders step down, 3.5 s more for the elections, and 3 s for the takeover of its objects.
- **A replica that is applying its log is elected** (`let-in-then-kill:120`), and serves 5 to 6 s later.

Run 33 was traced less far. Most of its waits hit busy objects and rooms after a restart, as above. Besides:

- **1.** Two hosts each left the trace of one unheard turn within 20 ms of waking, in `mix:204`, and the old judge blamed the rightful owner's next four turns. That is *g* again. The judge in this folder finds 1 kept on the same record.
- **17 in the floods is the recorder's doing.** In `slow-flood:221` it noted no answer from any edge for 8 s, and again for 4 s. Its own 5 s timer fired after 9 and 16 s, and its 20 s time-outs after 24 s. It opens 3,000 TLS connections on a core that it shares with the relays.
  So the waits of 24 to 25 s in `slow-flood` and `flood` say nothing about the product, and probably neither did those of 17 in runs 17 and 30. The column *of the check itself* showed only 3.3 s of this. Whether the product keeps 17 in a flood over TLS is not known. Without TLS it did.
- **25, new.** One socket of 498 was closed with no close frame, 9 s after its restarted edge had turned ready, with no fault on. Its upgrade had taken 11 s, and it had then carried events for 1.5 s. The edge had logged an error of epoll, whose [cause has been fixed](bugs/idle-socket-drops-out-of-epoll.md) since.
- A restarted edge kept its own HTTPS clients waiting for 11 to 15 s after it had turned ready (`region-lost-long:219`, `let-in-then-kill:228`, `mix:204`). The recorder was up to 3.4 s late in the first of those.

### Further runs for 51, 55 and 57

These are the first runs of those faults, with `--further --objects 200`, and not pinned. Runs 34 and 35 shared ten cores with builds that filled them many times over. Runs 36 and 37 had four cores to themselves and `--rate 100`. None has had ten cores and the full load.

| | Faults | Requests | Broken | |
|--:|---|--:|---|---|
| 34 | `impostors,other-versions,curious-relay,limits,revoked,new-credentials`, with `--secure` | 123,000 | 8, 17, 31, 55, 57 | The recorder was up to 6.8 s late. All five failed checks of 55 and 57 came from greetings of an honest peer that got no answer in 10 s. No node logged a refusal of it, and no liar was let in |
| 35 | `own-clients` | 65,000 | 8, 11, 17, 51 | Nodes took over 150 s to start, and the recorder was 8.1 s late. Two calls of the TypeScript client ran out of time. Every outcome was told truly. See *h* |
| 36 | As 34 | 71,000 | 8, 17 | **55 and 57 were kept,** in 112 and 67 checks. The relay could read nothing, and 29 flipped bits changed no call. The waits of 16 s began in the warm-up, while the recorder was 4.9 s late |
| 37 | As 35 | 98,000 | 8 | **51 was kept,** in 3,214 checks of 2,056 calls, of which 163 had an unknown outcome and were repeated. The waits of up to 20.2 s that were printed began in the warm-up, on busy objects |

- *h* The proxies lost bytes on the way to the sound edges while the first was silent. A client then rightly comes round to the silent one again, so the demand to fail over could have failed by chance. They now lose nothing in those two phases.
  After run 34, `curious-relay` was also changed to send its last 30 calls without waiting for each, since each could take 10 s.

## Runs of 3d852a50

This commit has the first fixes for floods, restarted hosts and slow elections. Each run was made once, with the check as it was at d105f5d5, on twelve cores while other tests used the rest of the machine.
Runs 31 to 33 had ten cores and a busier machine, so not all of the gain need be due to the fixes. Neither run lost or doubled a write or gave a wrong answer, and no node ended.

| | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 38 | `--cores 2 --rate 1200 --faults known` | 707,000 | **8, 9** | 8: 17.5 s and 11.9 s before any fault, and 12.3 s in `move-from-frozen:400`. 9: 15.3 s in `socket-flood:700`. Restarts cost at most 7.8 s, and `flood:701` 6.1 s |
| 39 | `--seed 1` | 1,942,000 | kept | 9.7 s in `last-copy:117`, 7.5 s in `half-isolate:122`, 7.0 s in `let-in-then-kill:120`. The floods cost at most 3.5 s |

The waits of over 8 s were traced in the record, the traces of turns and the nodes' logs:

- **A busy object gets one turn for each round of its host's loop.** That explains run 38, where 29 waits of 61,000 were too long, and only six of the busiest objects waited for over 8 s. Their hosts were cold, or had just woken.
  Such an object's turns ran singly, 100 to 400 ms apart, with 60 to 170 turns of other objects in between. So it served 4 to 10 calls a second of the 25 to 50 that came, and the rest were refused, while its host served hundreds of other calls a second.
  By reading, an object's slice in `HostLoop` is 250 µs however long it has waited, and one turn on a cold JVM uses that up. The traces cannot rule out the queue for costly methods, which would have the same effect.
- **A few objects still went to an emptied host** in `last-copy:117`. The leaders were back within a second of the heal, and the other hosts served within three. The cold host ran its first turn of the slowest object 4.6 s after the heal, and then served it as slowly as above for 3 s. Why it got those objects was not established.

## Runs of dd5394fe

Each run was made once, with the check as it was at d105f5d5, on ten cores while other tests filled the rest of the machine. None lost or doubled a write or gave a wrong answer, and no node ended.

| | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 40 | `--cores 2 --rate 1200 --faults known` | 651,000 | kept | 5.6 s in `all-killed:503`. The other faults cost at most 2.8 s, and the floods 1.3 s |
| 41 | `--seed 2 --layout apart --secure --key-window 40` | 1,653,000 | **1** (see *g*), **8, 17** | 8: 10.7 s in `rolling:210`. The other faults cost at most 6.8 s, and the floods 8.3 s. 17: 144 answers after 16.0 to 17.2 s |
| 42 | `--seed 1` | 1,797,000 | kept | 8.4 s in `last-copy:117`, 6.7 s in `half-isolate:122`, 5.5 s in `let-in-then-kill:120`. The floods cost at most 1.0 s |
| 43 | As 41, with `--warm 60 --faults slow-flood:221,flood:227`. It also noted when each request left, to explain 17 | 177,000 | **17** | 17: 84 late answers. 8.8 s in `slow-flood:221` |

The breaches were traced in the record, the traces of turns and the nodes' logs:

- **8. The busiest object went to a host that had not yet run a turn.** Three writes waited for 10.3 to 10.7 s. Its old host stopped as soon as another region had restarted, where five cold JVMs shared three cores.
  The object gave its first answer after about 3 s, and shed 166 waiting calls 3 s later. The edges then refused about 100 of its calls a second for 4 s, while its host ran some 450 turns a second for other objects.
  For much of that time it made one write in each pass of the loop, and 20 of 26 in a row were messages that had piled up, which no edge holds back.
  By reading, a new activation loads what a message needs only when that message is first in the queue (`TurnRunner.runPlanned`), and `Backlog` takes those waits for the object's pace. The traces do not show loads, and cannot rule out the queue for costly methods.
- **17. The time goes by before the request is sent.** All late answers of run 41 were to the flood's own calls in `slow-flood:221`, begun while it opened 3,000 TLS connections and just before the recorder was 3.6 s late.
  In run 43 each late call had waited 5.7 to 7.6 s for its handshake, and was answered at most 10.1 s after it had been sent. So was every other call of that run.
  The recorder was 2.7 s late twice in a row, and took 1.3 to 3.5 s just to notice that TCP had connected. Whether the edges added to the handshakes' time was not measured.
- **1.** In `mix:204` a host left the trace of one unheard turn 6 ms after it woke, and the old judge blamed the rightful owner's next turn. That is *g* again. The judge in this folder finds 1 kept on the same record.

The long waits at a restarted HTTPS edge, as in run 33, did not come back. In run 41 a call in an edge's first 15 s took over 10.5 s only if the next fault had begun.

## Runs of 6a8d461e

This commit has the fixes for what the testers found. Each run was made once, on ten cores of its own, by one of the developers. The two long commands were not repeated.

| | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 44 | `--cores 2 --rate 1200 --faults known` | 666,000 | kept | 4.1 s in the warm-up, and 3.1 s in `moved-to-restarted:501` and `move-from-frozen:400` |
| 45 | `--layout apart --secure --key-window 40 --faults rolling:210` | 117,000 | kept | 6.5 s. This is the fault that broke 8 in run 41, but on a younger cluster, and it has not always broken it |

## Runs of 68be3a22

These are the three commands of the whole check. Each was run once, by somebody who wrote none of the code, with the check as it was at d105f5d5, on ten cores of its own.
None lost or doubled a write or gave a wrong answer, and no node ended. The judge in this folder gives the same verdicts on all three records.

| | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 46 | `--seed 1` | 1,812,000 | kept | 6.1 s in `half-isolate:122`, 5.3 s in `last-copy:117`, 4.5 s in `partial:107`. The floods cost at most 0.8 s |
| 47 | `--seed 2 --layout apart --secure --key-window 40` | 1,673,000 | **17** | 17: 352 answers after 16.0 to 19.2 s. Just under 10 s in `slow-flood:221`, 6.7 s in `half-isolate:202` and `last-copy:211`, 6.4 s in `rolling:210` |
| 48 | `--cores 2 --rate 1200 --faults known` | 649,000 | kept | 4.1 s in `all-killed:503`, 3.3 s in `move-from-frozen:400`, 2.9 s in `flood:701` |

**The late answers of run 47 are the recorder's doing, and this time the edges' share was measured.** All were to the flood's own calls in `slow-flood:221`.
During the HTTP floods of that run a separate process, on the nodes' cores, read the kernel's TCP counters four times a second. It followed 2,791 new connections in that fault, and each late call matches one of them by its edge, start and end.

| From the end of the step before, until | Whose turn it is | Median | Longest |
|---|---|--:|--:|
| The ClientHello leaves, counted from when TCP has connected | the recorder's | 2,184 ms | 4,273 ms |
| The HelloRetryRequest arrives | the edge's | under 4 ms | 32 ms |
| The second ClientHello leaves | the recorder's | 2,411 ms | 3,822 ms |
| The edge's Finished arrives | the edge's | under 4 ms | 116 ms |
| The request leaves | the recorder's | 2,908 ms | 3,599 ms |
| The answer arrives | the edge's | 4,460 ms | 10,445 ms |

- Each late call waited 5.9 to 8.9 s before its request left, and the edge took at most 16 ms of that. The answer came at most 10.5 s later. The last two steps are measured to about 0.3 s.
- The recorder shares one core with the relays. That core was at most 2 % idle for 10 s, and the recorder was 3.9 s late. Its clock for a call starts before it connects.
- The edge does add one round trip. The TLS clients of that machine first offer a key for P-384, and the edge asks for X25519, as TLS allows. So a handshake waits for the recorder three times, and not twice.
- The wait of almost 10 s fell in the same fault, while the probes were held up by the same stall. So 9 was only just kept, and this command may break it by chance, until the floods have a process and a core of their own.

## Runs after the fixes for slow disks and retried turns

The same three commands, once each, on ten cores of their own, while other work ran on the machine's other cores. They were started by an author of some of the fixes.
Later commits changed the retries of resent calls, early answers, rehearsals, Yjs deletions and the grace of tenancies, and no run has covered those.

| | Commit | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|---|--:|---|---|
| 49 | 0af846fa | `--seed 1` | 1,747,000 | kept | 7.0 s in `half-isolate:122`, 6.0 s in `last-copy:117` |
| 50 | b5b0d956 | `--seed 2 --layout apart --secure --key-window 40` | 1,652,000 | kept | 8.2 s in `restart-then-kill:214`, 6.8 s in `slow-flood:221`. The recorder was up to 2.5 s late |
| 51 | b5b0d956 | `--cores 2 --rate 1200 --faults known` | 648,000 | kept | 3.1 s in `moved-to-restarted:501` |

## Runs of 65f5cc67
The three commands, once each, by a tester who wrote none of the code, with the check as it was at d105f5d5. They had ten cores of their own, while other work filled the rest of the machine.
None lost or doubled a write or gave a wrong answer, and no node ended.
| | Options, besides `--pin` | Requests | Broken | The longest waits |
| 52 | `--seed 1` | 1,871,000 | kept | 7.0 s in `half-isolate:122`, 5.8 s in `last-copy:117`. The floods cost at most 1.1 s |
| 53 | `--seed 2 --layout apart --secure --key-window 40` | 1,734,000 | **8, 9, 17** | 8: 12.1 s in `restart-then-kill:214`. 9: 15.4 s in `flood:227`. 17: 596 late answers. Just under 10 s in `region-lost-long:219`, 9.6 s in `last-copy:211`, 9.5 s in `mix:204` |
| 54 | `--cores 2 --rate 1200 --faults known` | 653,000 | kept | 6.2 s in `all-killed:503`, 3.7 s in `moved-to-restarted:501`. The floods cost at most 1.3 s |
The breaches of run 53 were traced in the record, the traces of turns and the nodes' logs. Its waits of under 10 s were not.
- **8. Busy objects went to a host that had just started.** This is a [known issue](../docs/known-issues.md#objects-that-stay-down-for-longer-than-10-s), and 18 writes waited too long. One region was killed 20 s after another's five JVMs had restarted on three cores.
  The restarted store led two of the lost groups after 1.4 s. But each cold host ran only 20 to 170 turns a second for the next 9 s, while the warm one ran 180 to 970.
  The three objects that the judge named gave their first answers after 6 to 8 s, and ran 1 to 8 turns a second, so calls at the back of a queue met their deadline and had to be sent again.
  How that time divides between cold code, loads and waiting for a core was not established. The recorder was at most 0.6 s late.
- **9 and 17 are very probably the recorder's doing,** as in run 47, but this time the edges' share was not measured. The recorder was 5.2 s late in `flood:227`, and twice wrote nothing for about 3 s.
  The slowest probe's turns ran 10 s before their answers were noted, and the HTTP/2 probes of all three edges were noted in the same second.
  The late answers in that fault were to the flood's own calls, after up to 19.5 s. About 60 more fell in `slow-flood:221`, when the recorder was 2.5 s late.

## A tester's runs of 65f5cc67, on four cores

Each was made once, not pinned, with all nodes and the check on four cores. **None lost or doubled a write or gave a wrong answer, and no node ended.** `second-opinion.js` agrees on the first three.
During parts of those three the tester ran a second cluster on the same cores, so their waits say little about the product.

| | Options | Requests | Broken | |
|--:|---|--:|---|---|
| 55 | `--seed 71 --rate 150 --objects 300 --warm 30 --key-window 40`, with `--checkpoint-bytes=1000000 --idle-release=3s`: `moved-to-restarted,old-disk,all-killed,move-from-frozen,stutter,last-copy,half-isolate,partial-and-kill,mix,rolling,hot-flood,backup` | 244,000 | **8, 17, 31** | 8: 19.8 s, and 31: 11.1 s, in `mix:7108`, beside the second cluster. 17: see below. The other faults cost at most 7.7 s |
| 56 | `--seed 72 --further --secure --rate 80 --objects 200 --warm 30`: `token-expires,crowd-of-callers,wrong-arguments,socket-hooks,impostors,other-versions,curious-relay,limits,revoked,new-credentials` | 88,000 | kept | It also judged 22, 23, 27, 28, 52 to 55 and 57 |
| 57 | `--seed 73 --further --rate 80 --objects 200 --warm 30`: `own-clients,yjs,first-writes,changed-jars,cycles,twin,status,damaged-backup,two-old-disks,two-missing-volumes,runaway-code,damaged-files` | 418,000 | **8, 17, 31** | 8: 28.7 s. Every such wait began before the first fault, while the second cluster took very large turns. It also judged 29, 37 to 39, 43, 48, 49 and 51, which were kept |
| 58 | `--seed 74 --layout apart --rate 30 --objects 100 --warm 45 --faults no-coordinators` | 14,000 | **8** | Three writes waited for up to 11.3 s in the warm-up of so many cold JVMs. Without coordinators (47) the longest wait was 3.6 s |
| 59 | As 55, with `--warm 60 --faults mix:7108`, and no second cluster. It was made to learn whether that had caused the waits | 85,000 | kept | 7.1 s. The cluster was younger, so this does not undo the verdict of run 55 |

**One HTTP/2 connection in run 55 is not explained.** It was opened as a restarted edge began to listen. Its calls seem to have started about 10 s after those that came over HTTP/1.1 at the same time,
and 27 were answered after more than 16 s although the edge was serving. Bursts of up to 400 streams at a frozen edge, and of 150 at a starting one, did not show it again.

Beside these:

| What | Verdict |
|---|---|
| `./tenure torture storm` (12) | **Broken.** The last of 30,000 objects took a write after 11.6 s, with the whole cluster and its load on four cores. Its other checks held |
| `./tenure bench room --dev "--rtt 30,80,150" --set sockets=5000 --set kill=owner` (12, at a tenth of the size) | **No score,** with 93 complaints. Those that it printed were failed connections of posts: in this layout the owner's node is also an edge, which was the tester's mistake. Before the kill no socket was lost, and the other edges' listeners heard a later post within 2.7 s |
| `ports-pages-callers-and-secrets` (56) | Kept. It searches files and answers for the secret, but not the links between nodes |
| `odd-keys-through-moves-and-deletions` (7, 13, 14, 32, 33, 35) | Kept, in 1,480 operations and 274 moves. With `SEED=2 FAULTS=pile-up FLAGS=--shrink-after=5s` also kept, in 911 operations and 119 moves |
| Single turns near the limits: 380,000 small writes, 480,000 events, results of 16 MB under opaque keys, and 9,800 messages, each followed by a move | Every answer was right. Beside run 57, the 380,000 writes took 27.6 s and their object's tenancy ended four times. On four free cores, 370,000 took 3.7 to 5.0 s and held other objects up for 2.9 s at most. Four such turns at once filled the cores, and one ran out of time |

No run judged 45, 46 or 50, nor a room of 50,000 clients. The only flood was `hot-flood`.

## Runs of c17f512c and acd83d16

Each was made once, by a tester who wrote none of the code, with the check as it was at d105f5d5. **Three ran side by side** at a time, each on ten cores and in a network namespace of its own, with one disk for all.
Of the runs with a verdict, none lost or doubled a write or gave a wrong answer, and no node ended. None of the further runs was made.

| | Commit | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|---|--:|---|---|
| 60 | c17f512c | `--seed 1` | 1,919,000 | **8** | 8: 13.9 s in `last-copy:117`. 8.9 s in `let-in-then-kill:120`, 7.0 s in `half-isolate:122`. The floods cost at most 2.6 s |
| 61 | c17f512c | `--seed 2 --layout apart --secure --key-window 40` | 1,724,000 | **8, 9, 17, 31**, and cut short | 8: 16.9 s in `restart-then-kill:214`, 14.8 s in `rolling:210`, 10.2 s in `last-copy:211`. 9: 17.8 s in `slow-flood:221`. 17: 395 late answers. 31: four alarms, up to 14.6 s |
| 62 | c17f512c | `--cores 2 --rate 1200 --faults known` | 680,000 | kept | 7.2 s in `all-killed:503`, 7.1 s in `socket-flood:700`, 5.6 s in `flood:701` |
| 63 | acd83d16 | `--cores 2 --rate 1200 --faults known` | 684,000 | kept | 7.2 s in the warm-up, 6.9 s in `move-from-frozen:400`, 6.3 s in `old-disk:502` |
| 64 | acd83d16 | `--faults kill,backup` | 94,000 | kept | 2.5 s. It also judged 41 and 42 |

- **8 in run 60. The busiest object went to a host that had just started with an empty disk,** and 40 waits were too long. The four that the judge printed were writes to that object. The leaders were back within 2 s of the heal.
  The cold host ran the object's first turn about 4 s after the heal, 20 s before its node turned ready and while that was applying its logs. It ran 2 to 5 of its turns a second for 4 s, and 18 to 47 for the next 4 s.
  Calls were refused with 429 until 12 s after the heal. The recorder was at most 0.3 s late. Why that host got the object was not established. The same fault cost 5.3 to 6.0 s in runs 46, 49 and 52.
- **Run 61 was stopped for lack of time while it read the restored cluster,** and an author of the fixes then ran `judge.js` on its record. The judge also calls 42 broken, since those reads are missing. All promises about data and answers were kept.
  Its waits were not traced. Those of 8 and 31 fell in faults that restart nodes, as in run 53, but were longer. The recorder was 4.3 s late in `slow-flood:221`, which may not explain 17.8 s.
  **A regression since 65f5cc67 is not ruled out,** since no run of the newer code had the machine to itself.
- Runs 62 and 63 waited longer than run 54, above all in the floods. Whether the code or the busier machine caused that was not established.

## Runs of cc52515e

The three commands, once each and one after another, by a tester who wrote none of the code, with the check as it was at d105f5d5. They had ten cores of their own, but **the rest of the machine was overloaded**:
its 32 virtual cores had a mean load of 186, 118 and 64 during the three runs. None lost or doubled a write or gave a wrong answer, and no node ended. None of the further runs was made.

| | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 65 | `--seed 2 --layout apart --secure --key-window 40` | 1,732,000 | **8, 9, 17, 31** | 8: 21.1 s in `restart-then-kill:214`, 15.4 s in `rolling:210`, 10.8 s in `last-copy:211`. 9: 15.8 s in `flood:227`, 14.8 s in `slow-flood:221`. 17: 1,597 late answers. 31: twelve alarms, up to 13.9 s |
| 66 | `--seed 1` | 1,876,000 | kept | 8.4 s in `last-copy:117`, 7.3 s in `let-in-then-kill:120`, 7.0 s in `restart-then-kill:102`. The floods cost at most 2.1 s |
| 67 | `--cores 2 --rate 1200 --faults known` | 666,000 | **1** (see below) | 8.1 s in `move-from-frozen:400`, 5.5 s in `all-killed:503` and the warm-up. The floods cost at most 4.7 s |

The breaches were traced in the record, the traces of turns and the nodes' logs. For most of the time a separate process also read the kernel's counters for each core and thread, every two or three seconds.

- **8 and 31. Busy objects went to hosts that had just started,** and 391 waits were too long. This is the [known issue](../docs/known-issues.md#objects-that-stay-down-for-longer-than-10-s) of runs 41, 53 and 61. The recorder was at most 1.1 s late.
  In the two worst faults, five JVMs had just restarted on three cores, and their hosts had run no turn when the next region went. Those cores were full, while the warm region's were 20 to 65 % idle.
  Each cold host ran at most 260 turns a second for 10 s. A busy object's first runs came 0.8 to 1.7 s apart, and it needed several to load its state, so the calls at the head of its queue met their deadlines. It then refused others with 429.
  After a later restart of that region, each host's loop got a fifth of a core, and the compilers took about a third of all three. In `last-copy:211` the slow host had restarted 54 s before the heal.
- **A regression since 65f5cc67 is still not ruled out by measurement.** The scheduling of turns, the routing and the JVM's options have not changed since then. The restarted region needed 33 s to turn ready, against 20 s in run 53, and the wait grew in about that proportion.
- **9, and nearly all of 17, are very probably the recorder's doing.** In `flood:227` its core was full, and its 5 s timer once fired after 13 s, although its column says 2.9 s. It noted no answer for 6 s, while the nodes' cores were mostly 50 to 80 % idle.
  The slowest writes were calls on sockets. In the two bursts that were followed, the first call ran at once, and the others at the moment when the recorder's long pass ended, as did 535 turns on all four hosts. The wire was not watched.
  In `slow-flood:221` the recorder was 5.1 s late, and all late answers were to the flood's own calls. The flooded region had restarted 37 s before and its cores were full, so the product may have a share there.
- **Four late answers (17) are the product's.** In `rolling:210` a restarted HTTPS edge passed `/readyz/edge` while hundreds of connections still waited, and needed 8 s more to work them off.
  The four calls were sent in the next 2 s, and their object then went to a cold host. They got 429 after 16.4 to 18.0 s. The handshakes themselves were not timed.
- **1 in run 67. The judge blames the rightful owner, and so does the one in this folder.** A frozen host left one trace 1.7 ms after it woke, and no other for 1.5 s. Nothing of that instance is in any answer, event or history, and the judge excuses its turn.
  But the new owner's only write had come from a message, so no client had seen a higher version. The judge therefore took the woken instance for the newest, and flagged the owner's next read, which was right. The correction *g* does not cover that case, and the judge has not been changed.
  A second tester read the record, and agrees. The woken host did run that one turn on an old version, 7.7 s after the new owner had written, and nobody heard of it. The record cannot prove that its lease was checked before the freeze.

## Runs of 70678202

The three commands, once each, by a tester who wrote none of the code, with the check as it was at d105f5d5. Run 68 ran beside 69 and then 70, each on ten cores and in a network namespace of its own, with one disk for all.
The machine's 32 virtual cores had a mean load of 33, these runs included. None lost or doubled a write or gave a wrong answer, and no node ended. None of the further runs was made.

| | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 68 | `--seed 2 --layout apart --secure --key-window 40` | 1,760,000 | **8, 9, 17, 31** | 8: 17.0 s in `restart-then-kill:214`, 11.7 s in `rolling:210`, 10.4 s in the warm-up. 9: 12.1 s in `slow-flood:221`, 10.1 s in `flood:227`. 17: 653 late answers. 31: seven alarms, up to 13.9 s |
| 69 | `--seed 1` | 1,888,000 | kept | 9.6 s in `last-copy:117`, 7.4 s in `let-in-then-kill:120`, 6.4 s in `half-isolate:122`. The floods cost at most 3.5 s |
| 70 | `--cores 2 --rate 1200 --faults known` | 667,000 | kept | 9.0 s in the warm-up, 7.4 s in `move-from-frozen:400`, 6.5 s in `all-killed:503`. The floods cost at most 2.8 s |

The breaches were traced briefly, in the record and the traces of turns only. They are of the same promises as in run 65, and **a busy machine is not needed for them**.

- **8 and 31. Objects went to hosts that had just started,** which is the [known issue](../docs/known-issues.md#objects-that-stay-down-for-longer-than-10-s) of run 65. Of 743 waits that were too long, 739 fell in `restart-then-kill:214`, where the recorder was at most 0.9 s late.
  The two heirs had started 31 s before and had been idle. Each ran at most 120 turns a second for 12 s. The object with the longest wait ran its first turn 5 s after the kill, and gave its first answer after 13 s.
  The three waits in `rolling:210` were for one busy object, whose host had started 35 s before and refused calls with 429. The one in the warm-up was among the cold cluster's first writes, while the recorder was 1.9 s late.
- **9 and 17 fell in two floods, while the recorder was 3.7 s and 2.7 s late.** All the late answers were to the floods' own calls, and the client gave up on two of them after 20 s. Of the 72 waits, 71 fell in `slow-flood:221`.
  There the recorder noted no answer from any edge for 4 s and then for 3 s, although turns still ran. That points to the recorder, as in run 65, but does not prove it. The flooded region had restarted 30 s before, so the product may have a share.
- Whether the waits have grown since 65f5cc67 is still not settled, since that version was not run beside this one.

## Runs of aa44c0da and 2dac9194

Each was made once, by a tester who wrote none of the code. The check now has bank transfers, so its load is not that of runs 68 to 70. The three commands ran side by side, on ten cores each (twelve for run 71), in network namespaces of their own and with one disk for all.
**They did not have 2dac9194,** which changes how classes are reloaded. A unit test shared the cores of run 74 for about four minutes. CI ended as the first three began, and was due to start again, at low priority, in the last minutes.

| | Commit | Options, besides `--pin` | Requests | Broken | The longest waits, and in brackets those of runs 68 to 70 |
|--:|---|---|--:|---|---|
| 71 | aa44c0da | `--seed 2 --layout apart --secure --key-window 40` | 1,831,000 | **8, 31** | Seven waits over 10 s: 11.6 s in `rolling:210` (11.7), 10.6 s in `restart-then-kill:214` (17.0), 10.3 s in `half-isolate:202`. One alarm was 11.2 s late (13.9). 9 and 17 were kept. It was stopped after its last fault and judged from its record, so the restore (41, 42) has no verdict |
| 72 | aa44c0da | `--seed 1` | 1,776,000 | kept | 8.8 s in `half-isolate:122` (6.4), 7.6 s in `let-in-then-kill:120` (7.4), 6.0 s in `partial-and-kill:124`. `last-copy:117` cost 4.6 s (9.6), and the floods at most 4.3 s (3.5) |
| 73 | aa44c0da | `--cores 2 --rate 1200 --faults known` | 656,000 | kept | 8.7 s in the warm-up (9.0), 7.9 s in `old-disk:502`, 7.7 s in `move-from-frozen:400` (7.4), 6.3 s in `all-killed:503` (6.5). **The floods cost up to 7.5 s (2.8),** in `socket-flood:700`. That was not traced |
| 74 | 2dac9194 | `--further`: `yjs,first-writes,changed-jars,cycles,twin,status,damaged-backup,runaway-code,damaged-files` | 663,000 | kept | 5.6 s in `changed-jars:102`. It also judged 29, 37 to 39, 43, 48 and 49 |
| 75 | 2dac9194 | `--further --faults own-clients` | | **No verdict** | Stopped for lack of time |

## Runs of 15435883

Each was made once, by a tester who wrote none of the code, in a network namespace of its own. They lack the later fixes of 0.3.0. None lost or doubled a write or gave a wrong answer, and no node ended.
**They were far short of cores, so they do not show whether 0.3.0 keeps the limits on waits.** Runs 76 and 77 were pinned to the same twelve cores, and run 78 to five of those and three more. The project's tests took about four cores of the fifteen.
For the first 27 minutes the nine cores of the nodes of runs 76 and 77 were 98% busy. The machine's 32 virtual cores had a mean load of 123, and at most 236.

| | Options | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 76 | `--pin --seed 1` | 2,977,000 | **8, 9, 17, 31** | 8: 900 waits, up to 36.9 s after the restart in `region-lost-long:126`. 9: 106, up to 43.8 s in `slow-flood:121`. 17: 1,841 late answers. 31: 34 alarms, up to 15.7 s |
| 77 | `--pin --seed 2 --layout apart --secure --key-window 40` | 2,550,000 | **8, 17, 31**, and 21 falsely | 8: 5,054 waits, up to 104.5 s at the start, when the recorder sent no probe over HTTP/2 for 97 s, and then 37.8 s in `region-lost-long:219`. 17: 4,542 late answers. 31: 67 alarms, up to 17.3 s. In the last ten faults, as the other runs ended, the longest was 8.4 s |
| 78 | `--pin --cores 2 --rate 1200 --faults known` | 707,000 | **8, 9** | 8: 59 waits, up to 16.4 s in `move-from-frozen:400`. 9: 102, up to 20.5 s in `socket-flood:700` |
| 79 | `--further --rate 200 --objects 600 --node-option=--shards-per-store=2 --faults far-callers,reads-beside-writes,move-shares`, on five cores | 161,000 | kept | 6.5 s. It also judged 79, 80, 81 and 84. During the faults, 91 requests to move shares were completed |

Run 77 was stopped for lack of time after its final read, and judged from its record, so its restore (42, and the contents of its backup, 41) has no verdict. Runs 76 and 79 kept both. No older further run was made, and no run used SQL or deploys, or retired a shard.
Only the following breaches were traced, and only in the records and logs.

- **21 in run 77. The judge was wrong, and has been corrected.** In `all-killed:203`, every connection of a new name's three writes was refused until they gave up. The later write, which names another home, then created the object there, as its history shows.
  In just that case the judge now demands the later write's home. On that object's lines it finds 21 kept, and broken if the lookup names any other region or if one earlier attempt may have arrived.
- **The longest waits of run 76 were those of one HTTP/2 connection to an edge that had just restarted.** It carried 18 calls a second, and none was answered for 35 to 44 s. In the two cases that were compared, that edge answered HTTP/1.1 in a median of 0.4 to 5 s.
  A likely cause, which was not shown, is that a cold and starved loop gives a connection's backlog too little time (`ReadThrottle` and `BacklogQueue`, both unchanged since 0.2.0).
- **A restarted edge passed `/readyz/edge` after 9 to 45 s in run 76,** and after 16 to 22 s in run 79, against 2 to 6 s in run 72. It now warms up first.
- **The longest waits of run 78** were at one node, which ran about 100 turns a second for the minute after `all-killed:503`. Five JVMs of the other runs had just restarted on its cores.

## Runs of 21dba6d6

Each was made once, in a network namespace of its own, while the project's whole test suite ran on the same cores. Neither lost or doubled a write, or gave a wrong answer. The run with `--secure` was not made.

| | Options | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 80 | `--pin --seed 1`, on twelve cores | 1,910,000 | **8** | 5 waits, up to 10.6 s in `restart-then-kill:102` |
| 81 | `--pin --cores 2 --rate 1200 --faults known`, on eight | 704,000 | **8, 9, 31** | 8: 14 waits, up to 12.4 s in `old-disk:502`. 9: 3, up to 11.3 s in `socket-flood:700`. 31: 2 alarms, up to 10.1 s |

The breaches were traced later, in the records only. Each of these four was at a host that had started within the last 45 s, and on which the median write then took 1 to 4 s. The two waits in the first 50 s of run 81 were not traced.

- **`restart-then-kill:102`.** The heir had started 17 s before the kill. For five seconds it answered under 100 writes a second.
- **`no-coordinators:129`** does nothing in this layout. The wait began just after `all-killed:128`, when all three hosts were cold.
- **`old-disk:502`** had not yet killed anything. The busiest object went home to the node that the fault before had restarted, where it ran about ten turns a second for nine seconds.
- **`socket-flood:700`** began just as objects went home to a restarted node. The two writes that were followed waited behind turns of their own object, which waited for calls.

## The first crossed runs, and replays

Each was made once, by a tester who wrote none of the code, in a network namespace of its own. Other work kept the machine's load between 60 and 180, though from run 85 on mostly on other cores. *Crossed* stands for `--layout crossed --rate 200 --objects 600`.
**None lost or doubled a write, gave a wrong answer, damaged a database or ran the wrong release, and no node ended. Every crossed run broke the limit of 10 s.**

| | Commit | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|---|--:|---|---|
| 82 | 6775bf8a | crossed, `--cores 2 --faults backup`, at low priority beside the test suite | 72,000 | **8, 17, 31**, and 1 falsely | 21.7 s, from the cold start. One alarm was 30.2 s late |
| 83 | 6775bf8a | crossed, `--seed 4`, likewise. It lacked `freeze`, `rolling` and `last-copy`, and had fewer deploys | 271,000 | **8, 31** | 59 waits, up to 12.5 s at the end of `mix:406`, and 11.6 s in `grow:404` |
| 84 | f95fb147 | crossed, `--cores 2 --seed 3`, which is the fourth command | 505,000 | **8, 31** | 3,358 waits: 35.9 s from `grow:303` into `shrink:304`, 28.1 s in `last-copy:310`, 22.9 s in `rolling:309`, 15.3 s in the warm-up |
| 85 | f95fb147 | `--faults move-from-frozen:100,moved-to-restarted:101,restart-then-kill:102,all-killed:128,no-coordinators:129` | 237,000 | kept | 6.1 s in `restart-then-kill:102`, 4.1 s in `no-coordinators:129` |
| 86 | f95fb147 | `--cores 2 --rate 1200 --faults known` | 648,000 | kept | 9.2 s in `old-disk:502`, 2.1 s in `socket-flood:700` |
| 87 | f95fb147 | crossed, `--faults kill:1`, not pinned and on four cores in all, to see where a starved node's CPU goes | 45,000 | **8, 31** | 36.0 s |
| 88 | ca4372be | crossed, `--cores 2 --seed 5 --faults follow,mix,grow,shrink` | 402,000 | **8, 31, 79** | 1,882 waits: 33.4 s in `shrink:503`, 27.8 s in `grow:502` |
| 89 | ca4372be | as 91 | | Not set up | Its altered copy of the check did not build |
| 90 | ca4372be | the first four faults of run 84, with `--node-option=--warm-up=false` | 238,000 | **8, 31** | 1,109 waits, up to 28.4 s in `grow:303` |
| 91 | ca4372be | the same four faults, with the check altered to use only its two Java types | 197,000 | **8** | 28 waits, up to 12.4 s in `grow:303` |
| 92 | ca4372be | the same four faults, with three cores for each region | 199,000 | **8, 31** | 10 waits, up to 13.4 s in `grow:303`. One alarm was 17.1 s late |

Runs 85 and 86 replayed the breaches of runs 80 and 81 to find their cause, and do not cancel them. `mutate.js` spoilt the record of run 83 in 25 ways, and all were caught.

- **8 and 31. The long waits come where a node has just started and its region's cores are full.** In run 84 a region's two cores carried a node that had restarted and one that had just joined. For over a minute they mostly answered under 100 writes a second, after 3 to 9 s each.
  In `grow:303` that run had 1,545 waits, of up to 26.5 s. Runs 90 to 92 each change one thing, once, and on a later commit. A third core or the absence of TypeScript removes nearly all the waits, though not the breach.
- **The warm-up is not the cause,** since run 90 is no better. Nor is a storm of new Node processes, which was the first guess. In run 87 a host had at most six, which took about a tenth of its CPU, while the JVM's compilers took a quarter to two fifths.
  A likely reason for TypeScript's part, which was not shown, is that a host's loop waits for the scheduler twice in each trip to Node. Java objects on that loop wait too. Nothing was changed in the product, or in the command's limits and load.
- **79 in run 88.** One of four objects had not followed its callers after 120 s. It answered throughout, and was activated seven times by deploys and moving shares. By the code, its host proposes the move after 15, 30, 60 and 120 s, and the edge tries each proposal once.
  So probably three attempts met a transfer of shares. The record does not show the attempts.
- **1 in run 82. The judge was wrong, and has been corrected for crossed runs only.** Eleven traces showed an old version. All were of the TypeScript class without plain fields, in the process that owned the object. The code has a way for that to happen:
  such a call [runs before its turn](typescript.md#batches) on a guessed state, and the run is thrown away if the guess was wrong. The judge now excuses such a trace only for that class, and only if the same host wrote all the newer versions. A second person has read the change.

## Runs of 1af6f0ee

These are the four commands on the final code of 0.3.0, once each, by a tester who wrote none of the code. They ran side by side on an otherwise quiet machine, with cores and network namespaces of their own and one disk for all.
Runs 93 and 94 had twelve cores each. Runs 95 and 96 had the other eight, one after the other.
**None lost or doubled a write or gave a wrong answer, and no node ended. Three of the four broke limits on waiting.** Runs 93 to 95 also restored a backup and judged it. None of the further runs was made.

| | Options, besides `--pin` | Requests | Broken | The longest waits |
|--:|---|--:|---|---|
| 93 | `--seed 1` | 1,811,000 | kept | 9.4 s just after `all-killed:128`, 8.7 s in `last-copy:117`. The floods cost at most 2.3 s |
| 94 | `--seed 2 --layout apart --secure --key-window 40` | 1,999,000 | **8, 17** | 8: 42 waits: 12.9 s in the warm-up, 12.8 s in `rolling:210`, 10.3 s in `half-isolate:202`. 17: nine late answers, up to 17.2 s |
| 95 | `--cores 2 --seed 3 --layout crossed --rate 200 --objects 600` | 458,000 | **8, 31** | 8: 1,985 waits: 25.9 s in `grow:303`, 24.5 s in `last-copy:310`, 21.1 s in `rolling:309`, 14.0 s from the cold start, 12.8 s in `shrink:304`. 31: 14 alarms, up to 24.4 s |
| 96 | `--cores 2 --rate 1200 --faults known` | 645,000 | **9** | Two writes to one object, up to 11.9 s in `socket-flood:700`. Otherwise 7.4 s in `all-killed:503` |

Run 95 had 26 deploys, of which seven were rollbacks, 113 completed requests to move shares, and 831 legs of transfers between all 16 pairs of types. The breaches were traced only in the records, and none was fixed.

- **8 in run 94.** Of the waits, 28 were among the cold cluster's first writes. Thirteen fell in the rolling restart, where each region stops about five seconds after the one before has turned ready.
  The last was in `half-isolate:202`, when every node was under 130 s old. Dozens of writes that were sent in the cut's first second took about 10 s. Why was not found. Run 71 had the same 10.3 s there.
- **17 in run 94.** All nine calls went to an HTTPS edge within two seconds of its passing `/readyz/edge`, while it still had calls from six seconds earlier to answer. The next region stopped meanwhile. All nine got 200. This is the known issue of run 65.
- **8 and 31 in run 95 repeat run 84,** in the same faults, so a busy machine is not needed for them. In `grow`, `rolling` and `last-copy` the median write took several seconds on hosts that had just started, and each sample of that time found a region's two cores full. The five waits in `shrink` were not traced.
- **9 in run 96 repeats run 81,** although the replay in run 86 kept it. The object went home, during the flood, to a host that had started 46 s before, on which the median write then took 2 s.
  Its first turn there made a call that timed out after 5 s, and it ran no further turn for another 5 s. The two writes waited behind that.

## Runs of c58cd761, and the judge that was out of date

**All four commands were broken** on promises 3, 10, 32, 33 and 35, and three of them also on 41 and 42. Three also broke limits on waiting, by up to 45 s, on a shared machine. They were made at the very end of that work, and nobody traced them then.

No message had been lost. Since 7ed9f2e1 a deletion that emits nothing takes an event number, as the manual says. An operator's deletion runs no code, so the witness gets no copy of that number, and the judge took each for a lost message.
The witnesses lacked 1,736 numbers, against 1,770 confirmed deletions, of which those before an object's first event take none. None of the 17,122 acknowledged writes to those objects was missing.

The judge now enters each missing number as a deletion, and demands a request of its own for it, at a fitting time. It also demands a number for each confirmed deletion of an object that has emitted. No limit changed, and `mutate.js` has two more ways to spoil a record.
These records of 02eea3b8 were judged both ways, on a busy machine:

| Options, besides `--pin --cores 2` | Requests | Broken before | Broken now |
|---|--:|---|---|
| `--rate 1200 --faults known` | 652,306 | 3, 10, 32, 33, 35 | none |
| The crossed command | 573,641 | 1, 3, 8, 10, 17, 31, 32, 33, 35, 41, 42 | **8, 17, 31** |
| `--seed 2 --layout apart --secure --key-window 40 --rate 300 --objects 1000 --faults kill,backup,isolate-region,freeze` | 63,591 | 3, 8, 17, 31, 32, 33, 35, 41, 42 | **8, 17, 31** |

The check had been broken for days, because only people ran it. `./tenure test` now makes a short run with deletions, a crash and a restore. It does not spoil that record, since in so small a one some mutation may find nothing that fits, as one of the 48 did in a trial.

Two trials of that short run had four cores, which other clusters used too. The first kept every promise. The second **broke 8 and 31**, with waits of up to 18.6 s from the cold start on, while its recorder was itself over a second late. It now gets 16 cores, where the check asks for ten.

## Runs after the fixes to wrong answers

Both are `--pin --cores 2 --rate 1200 --faults known` on twelve cores. Neither lost or doubled a write, or gave a wrong answer.

| Commit | The machine | Requests | Broken | The longest waits |
|---|---|--:|---|---|
| ec460f34 | builds and other clusters used the same cores | 840,000 | **8, 17, 31** | 449 waits over 10 s: 23.0 s in `fill:100`, 17.9 s in `moved-to-restarted:501`, 16.6 s in `old-disk:502` and from the cold start, 13.1 s in `move-from-frozen:400` |
| c13adb6d | nearly quiet | 656,000 | kept | 5.3 s in `all-killed:503`, 4.8 s in `move-from-frozen:400` |

## A run on the node's log

`MACHINES=1 --further --rate 100 --objects 300 --faults power-loss,power-loss-twice,power-loss-in-a-refill`, with unsynced overwrites undone for the first time. Three of its four losses of power brought back earlier records of a reused file.
It had three cores where it needs ten, on a machine whose load average passed 150.

Of 161,000 requests none was lost, doubled or answered wrongly. **Promise 8 broke:** 76 waits were over 10 s, up to 14.5 s after a node was killed, and one came before any fault. No replica logged a failure. We suppose that cores were lacking, but have not shown it, and did not repeat the run.

## The first run with sites

`--layout sites --rate 100 --objects 300 --warm 15 --faults sites-restart,site-frozen,site-isolated,site-loses-its-region`. Its six nodes and the check had three cores, on a machine whose load average was about 90.

Of 43,743 requests none was lost, doubled or answered wrongly. **Promise 8 broke:** 146 waits were over 10 s, up to 16.0 s. Of those, 23 came before any fault, and the rest while the three sites restarted, through regions' edges too. The recorder was itself up to 1.7 s late then.
The other three faults had no owed wait over 3.9 s. We suppose that starting JVMs took the cores, but have not shown it, and did not repeat the run. So it is still open whether sites that restart together disturb other writes.

## A run with gateways

`--layout gateways --rate 100 --objects 300 --warm 15 --faults sites-restart,gateway-killed,gateway-frozen,gateway-loses-hosts,gateways-frozen`, once. Its eight nodes and the check had three cores of a crowded machine.

Of 96,664 requests none was lost, doubled or answered wrongly, and all sockets stayed open. The four faults of gateways had no owed wait over 6.4 s. **Promise 8 broke** as in the first run with sites: 167 waits of up to 12.1 s at the start, and 118 of up to 11.9 s while the sites restarted.

| Median wait, s | At regions' edges | At sites |
|---|--:|--:|
| The first answers after the cold start | 8.4 | 7.8 |
| While the three sites' JVMs started | 0.8 to 1.5 | |
| The first 24 s in which those served | 1.6 to 1.8 | 8 to 11 |
| A minute later | 0.4 to 0.5 | 0.6 to 0.7 |

So the waits at the start have nothing to do with sites. They are those of [a cold cluster with too few cores](late-hosts.md). The later ones were mostly at the restarted sites, which took 32 to 48 s to start on the cores that all shared, and then met their clients' backlog cold. The recorder was itself up to 2.4 s late.
That points at the cores too.

**On eight cores of their own the waits did not come back.** The same load and faults ran in two parts, the second with `--secure`, and both kept every promise through 86,680 requests.

| Longest owed wait, s | |
|---|--:|
| Warming up, in each part | 2.5; 6.3 |
| `sites-restart` | 0.7 |
| `gateway-killed` | 0.7 |
| `gateway-frozen` | 1.3 |
| `gateway-loses-hosts` | 1.0 |
| `gateways-frozen` | 1.3 |

[Another load on three cores](gateways.md#a-testers-runs) broke the 10 s again, and only at the sites that had just started.

## A run on the new data path

`--pin --cores 2 --rate 1200 --faults known` at b66c8fa0, on twelve cores of its own, while builds and tests ran on the machine's others. Of 788,000 requests none was lost, doubled or answered wrongly. **Promises 8 and 31 broke,** and the run was not repeated.

| When | Waits over 10 s | What the record shows |
|---|---|---|
| From the cold start into `fill:100` | 214, up to 22.7 s | Nearly all were for two hot objects. `room-0` served about two calls a second for 20 s on node a, and recovered once b owned it. a's own loops were so late that it [handed six leads over](slow-leaders.md), and got them back 50 s later |
| `moved-to-restarted:500` | 126, up to 17.3 s, and two alarms were 10.3 s late | All were for three hot objects. `plain-0` went to b just after b's restart, and first answered there as b's shards finished applying their logs, which took 8 to 12 s. Its backlog then took 9 s to clear |

Every other fault stayed within 9.8 s. Both breaches are on a cold JVM with two cores, and their cause was not found. A replay now runs on [at most one thread for each core](replication-loop.md), where each group had its own, so it may get less of a crowded node than before. That was not measured.

## The same command at 483021a1

It had twelve cores of an otherwise idle machine, but for the end of the suite in its first minute. A time limit of ours ended it after the nodes had been stopped, so `judge.js` judged its record afterwards.
Of 764,271 requests none was lost, doubled or answered wrongly, and 29 promises were kept. **Promises 8 and 31 broke,** both in `move-from-frozen:400`: 11 waits were over 10 s, up to 15.8 s, and 9 alarms were late. The two examples that we read began about 16 s before the freeze.
02eea3b8 once had waits of 12.2 s in that fault. The cause has not been looked for. The cold start stayed within 9.3 s this time, and the moves to restarted nodes within 4.9 s.

## Runs around the changes for late hosts

These were made to [find the cause](late-hosts.md) of the waits above, while builds and tests used the machine's other cores. All but the first and the last had a patch that logs what busy objects wait for.
Those marked *cut* were ended once their faults were over, so only their waits were judged. The others lost no write and gave no wrong answer.

| Code | Options | Cores | Owed waits over 10 s | The longest, s |
|---|---|--:|--:|--:|
| 3b49e20f | `--pin --cores 2 --rate 1200 --faults fill,all-killed:503,move-from-frozen:400` | 8 | 0 | 8.5 |
| 3b49e20f, profiled | The same, with `--warm 15 --faults all-killed:503`; cut | 8 | 0 | 6.5 |
| 3b49e20f, profiled | `--rate 400`, a cold start; cut | 3 | 766 | 31.0 |
| 3b49e20f | The same; cut | 3 | 10 | 11.5 |
| With `Rows`, the rehearsal's pause and no pressure from a cold host | The same; cut | 3 | 10 | 11.8 |
| The same | `all-killed:503`, as in the second row; cut | 8 | 0 | 8.0 |
| The same, profiled | The crossed command, with `--faults grow:303` | 8 | 169 | 19.6 |
| The same, not profiled | The same; cut | 8 | 1 | 11.8 |
| With all the changes | The crossed command, with `--faults grow:303,shrink:304,rolling:309`; cut in the restore | 8 | 0 | 8.1 |
| The same | Five faults of `known`. A second start overwrote its record by mistake | 8 | not judged | |
| 04ddceba | `--rate 60 --objects 300 --warm 35 --faults half-isolate:122,half-isolate:202,one-way:5,partial-and-kill:6` | 3 | 0 | 7.8 |
| **8f232204** | **`--pin --cores 2 --rate 1200 --faults known`**, whole. Every promise was kept, in 702,623 requests | 8 | 0 | 4.3 |

So the 15.8 s of 483021a1 did not come again in the first run, and its record is gone. That its waits had the causes which were found is an inference from their time, 16 s before the freeze.
The first three changes alone did not shorten the longest wait. Busy objects were served, but writes then waited as long behind transactions and their retries. The profiler itself makes a starved node much slower, as the two pairs show.

The same command kept every promise at f9dac4ce too, through 714,016 requests on nine cores. That commit has the compilers at their usual priority again, and its longest owed wait was 6.3 s.

Torture's seed 77101 with `slow-disk,power-loss` passed once with all the changes, on three cores, with a longest wait of 7.9 s.

## The other three commands at 69e3a705

They ran at the same time, on nine to twelve cores each of a machine that did nothing else.

**The crossed command broke promises 8 and 31.** Of 471,788 requests none was lost, doubled or answered wrongly. But 478 owed waits were over 10 s, and ten alarms were up to 25.8 s late. The causes have not been looked for.

| During | Longest owed wait, s | Waits over 10 s |
|---|--:|--:|
| `grow:303` | 18.1 | 308 |
| `rolling:309` | 15.2 | 9 |
| `last-copy:310` | 19.0 | 161 |

The first two had stayed within 8.1 s when they ran by themselves, before the shared threads and while the optimising compiler had a lower priority.

**The other two have no verdict.** We ended `--seed 1` in its restore, after all its faults, and `--seed 2 --layout apart --secure` among its faults, both after 24 minutes for want of time. Their records were not judged.

## Runs around the changes for cold hosts

These were made to [find the causes](cold-hosts.md) of the crossed command's waits, while builds and tests filled the machine's other cores. Each had that command's options, and the faults of its row. All but the first two had a patch that logs what long calls wait for.
The regions had two cores each. Where the check *shared* them, its own processes ran there too, and otherwise on two further cores that others also used. Some runs were cut once their faults were over, so only their waits were judged. None of the others lost a write or gave a wrong answer.

| The code, with each row's change added | The check | `grow:303`, s | `rolling:309` | `last-copy:310` |
|---|---|--:|--:|--:|
| 541883de | shared | 19.8 | | 10.6 |
| The same | apart | 10.5 | | 11.5 |
| The same; cut | shared | 31.7 | | |
| The optimiser at niceness 10 | shared | 22.0 | | 12.0 |
| The same | shared | 16.2 | | 9.9 |
| A standby's slow start, and no lead for a slow home; profiled | shared | 8.3 | | 12.0 |
| Rooms recover from an outage; cut | shared | 13.3 | 20.6 | 19.7 |
| Breaks in rows, a restarted host's slow start, and a later `/readyz`; cut | apart | 19.9 | 20.7 | |
| Heirs' weights count light loads; cut | apart | 7.8 | 5.2 | 23.8 |

In the last `last-copy`, the busiest node got only half of its cores for several seconds although they were not idle, so the hypervisor probably had the rest.

**Ten faults of the second command** ran on that code, with `--seed 2 --layout apart --secure --key-window 40`, but with two cores a region and `--rate 650`. Of 622,716 requests none was lost, doubled or answered wrongly. **Promises 8, 17 and 31 broke.**

| During | Longest owed wait, s | The recorder was late by, s |
|---|--:|--:|
| The cold start, and on into `half-isolate:202` | 23.9 | 2.5 |
| `cut-then-kill:207` | 13.0 | 0.9 |
| `restart-then-kill:214` | 18.5 | 2.8 |
| `empty-disk:212`, `no-coordinators:213`, `oldest-disk:217`, `move-from-cut:218`, `slow-flood:221`, `hot-flood:224`, `let-in-then-kill:228` | 3.1; 3.7; 6.2; 4.0; just under 10; 1.3; 7.1 | at most 1.3 |

Five JVMs on two cores took 78 s to be ready, and the recorder lacked cores for its handshakes, so the long waits say little. In `restart-then-kill` the hosts counted as ready without any of their objects, probably because their links had been down when they asked the standbys. A silent standby's word now lasts for 10 s.

### The crossed command at fff64627

The whole command ran once, unchanged and with no patch, on eight cores that nothing else used. Of 427,782 requests none was lost, doubled or answered wrongly. **Promises 8, 31 and 100 broke.**

| Promise | What broke it |
|---|---|
| 8 | 3 of 76,817 owed waits, of 10.3 to 10.6 s, after the heal of `last-copy:310`. The longest was 8.0 s in `grow:303`, 8.9 s in `rolling:309` and 9.5 s in `follow:300` |
| 31 | 4 of 3,197 alarms, all of `till` objects. Two were 10.8 and 12.1 s overdue in `follow:300`, from before its kill. Two were 10.2 and 11.8 s overdue from the kill in `grow:303`. Their causes were not traced |
| 100 | After 1 of 16 ends of a host, one of its children's ids was alive. The id was probably in use again: it was 2643, and the machine's ids had wrapped, and stood at 1798 six seconds before and at 6642 forty seconds after. The check compares only ids, so this is not proven |

## The last check of 0.4.0

A checker who wrote none of the code made these runs. It also compared the manual with that of 541883dea, and put back about 35 promises, limits and steps that the cut had lost. One page still denied point-in-time recovery.

### Before the last fixes

All ran on 3d2bbbae, while other work used the same cores and the machine's load average was 65 to 160.

| Options | Cores | Requests | Verdict |
|---|--:|--:|---|
| `--pin --cores 2 --rate 1200 --faults known` | 8 | 775,431 | Kept. The longest owed wait was 9.1 s in `all-killed:503`, and otherwise 4.5 s |
| `--rate 60 --objects 300 --further --faults streams,history` | 4 | | **Not set up.** A mistake in the new script ended it in the fourth restore, so the usual judge never ran. The 10,673 checks that the two faults had made were kept |
| The same, with `--faults history:101` | 4 | 91,225 | **162 was reported as broken,** since the script gave `erase` a list of addresses, which it does not take. So nothing had been erased. All else was kept, with nine restores of twelve objects and one of the whole cluster |

The script now gives `erase` one address. The new judges were seen to fail:

| What was spoilt | Caught by |
|---|---|
| A copy of `Spring` whose timers are 5 ms early, which drops a piece of some bodies and some events, and which names its steps by the epoch | 143, 144, 145 and 146, in one run of `streams` |
| The record's moment, moved one second earlier; later | 150, 230 times; 41, 249 times |
| The erasure, by the mistake above | All four checks of 162 |

The README's commands, a restore to a moment and a crash of the owner worked in a fresh clone, and in its release archive outside the checkout. The whiteboard's page was fetched, but not opened in a browser.

**Of about 700 defect scripts, only 19 were run,** two at a time on four of those cores, with the ones about lost data first. All 19 passed:

`deletions/deletion-loses-pending-messages`, `storage/cold-table-shows-rows-as-empty`, `shares/aborted-transfer-leaves-a-second-copy`, `two-old-disks-erase-the-third`, `lost-writes-after-a-move`, `shares/first-write-runs-beside-a-read-in-a-transfer`, `storage/group-forgets-writes-that-a-voter-knows-of`, `suspended-owner-answers-a-stale-read`, `read-of-a-new-name-runs-a-second-copy`, `storage/salvage-deletes-the-last-sound-copy`, `replaced-store-wakes-and-forks-a-shard`, `record/sockets-write-overtakes-an-earlier-one`, `checkpoint-misses-new-key-records`, `newcomer/restore-of-two-objects-restores-only-the-last`, `calls/sum-that-never-existed-is-saved`, `restore-doubles-an-alarms-call`, `two-empty-disks-after-a-farewell-lose-writes`, `restore-forgets-fresh-results`, `record/restored-object-sends-a-null-event`.

### The two long commands

Both ran on 145e5e3b, which differs from the final code, 2655b1ff, only in the archive, the feed, imports and restores of objects. Each had nine cores where the check asks for ten, so `--pin` gave a region two and not three. From their 18th minute on, the whole suite used the same cores at a higher priority, and the load average rose to 150.

**`--seed 1` broke 8, 9, 31 and 45.** Of 2,456,685 requests none was lost, doubled or answered wrongly, and its backup was restored whole. Its first 26 faults had no owed wait over 6.7 s. It was not repeated.

| Promise | What broke it |
|---|---|
| 45 | In `region-lost-long:126`, b was not ready 60 s after its restart with an empty disk, and some objects took no write for 101 s |
| 8 | 275 of 159,894 waits: 238 of up to 21.9 s in `all-killed:128`, 36 of up to 14.3 s just after it, and one of 10.2 s in `region-lost-long:126` |
| 9 | 34 writes waited up to 14.5 s in `flood:130`, when the recorder was itself 1.9 s late |
| 31 | Four alarms were up to 27.0 s overdue, after c's return in `region-lost-long:126` |

**45 is a bug of the product, and is open.** The nodes' logs show its cause:

1. b led eight groups, of which a had handed it at least one for being too slow. Then c was killed.
2. 38 s later, b handed all eight to a, which was nearer their home. A new leader counts a replica's silence from its own election.
3. So when b was killed, 55 s after c, those groups still had three voters. The two other groups had gone on with two, and let b in within seconds of its start.
4. The eight waited for c, as they must with three voters. Had c been lost for good, they would have needed `vouch`.

A leader could pass on how long each voter has been silent, or keep its lead while one is. The manual's cut had dropped the sentence that a new leader counts afresh. That is back, and the wait is among the known issues.
The breaches of 8, 9 and 31 were not traced. We suppose that the suite took their cores, but have not shown it.

**`--seed 2 --layout apart --secure --key-window 40` broke 8, 11, 17 and 31.** Of 2,986,724 requests none was lost, doubled or answered wrongly, and its backup was restored whole. It took 51 minutes, with four or five JVMs on each region's two cores. Nothing was traced or repeated.

| Promise | Before the suite began | Afterwards, with the recorder up to 9.1 s late |
|---|---|---|
| 8 | 360 waits over 10 s: 350 of up to 27.2 s in `rolling:210`, and ten of up to 12.9 s in `move-from-frozen:200`, `mix:204` and `cut-then-kill:207`. The recorder was at most 0.5 s late, so **the suite does not explain these** | 3,287, of up to 85.8 s in `region-lost-long:219` |

Three times a store was not ready 150 s after its start, since it was still applying its log (11). No node ended, and all were ready before the next fault. 2,832 answers took over 16 s (17), and 80 alarms were up to 20.3 s late (31).
No wait was owed in the seven faults from `slow-flood:221` to `flood:227`, probably because the recorder had given up on such a store's readiness. So this run says nothing about 8 and 9 there.

### The final code, 2655b1ff

These ran side by side. The suite used the same cores, at a higher priority, until 243 s into the crossed run, which began three minutes before the first two.

| Options | Cores | Requests | Verdict |
|---|--:|--:|---|
| `--pin --cores 2 --rate 1200 --faults known` | 10 | 824,500 | Kept. The longest owed wait was 9.6 s in `fill:101`, beside the suite, and otherwise 5.7 s |
| `--rate 60 --objects 300 --further --faults history:101` | 3 | 136,752 | Nothing was lost, doubled or answered wrongly, and 101, 150 to 152 and 162 were kept. **8, 11 and 31 broke:** 1,737 waits of up to 29.5 s, 27 late alarms, and a node that was not ready 150 s after all had restarted, for lack of a tenancy on one shard. It turned ready later. The recorder was itself 3.9 s late. The causes were not traced |
| `--pin --cores 2 --seed 3 --layout crossed --rate 200 --objects 600` | 10 | 577,272 | Nothing was lost, doubled or answered wrongly, through 35 deploys and a restore. **8 and 31 broke:** 1,871 waits of up to 29.7 s in `shrink:304`, which began at 325 s, and 33 alarms were up to 24.1 s late. Eleven waits reached 15.9 s in `all-killed:302`. Six of up to 11.9 s came in the last three faults, long after the suite. The causes were not traced |
| `./tenure torture storm`, after the suite | 9 | | Kept. All of the lost host's 30,000 objects took writes again within 3.9 s, and none failed |

So of the four commands, only `known` kept every promise. No run lost or doubled a write, or gave a wrong answer. The two long commands have not run on the final code, nor on ten quiet cores. The other further runs, the layouts with sites and the run with operators were not made.

## After the first fixes to 0.4.0

`--pin --cores 2 --rate 1200 --faults known` at 8b5ee55e **kept every promise that it exercised,** with 733,917 requests. The longest owed wait was 3.6 s, in `all-killed:503`. The longest wait of any kind was 18.7 s in that same fault, since the check owes nothing while nodes are not ready.

It had ten cores of its own, but the machine's other cores ran the suite and then defect scripts. It is the first run in which the launcher gave these nodes only the quick compiler. The other three commands have not run whole on this code.

## Where the 18.7 s of `all-killed:503` go

`--cores 2 --rate 800 --warm 10 --faults all-killed:503` ran twice on five shared cores, with only the quick compiler, and kept every promise that it exercised. A build ran on the same cores during the first, whose longest wait was 23.5 s, and 5.2 s owed. The second had 19.3 s, and 5.8 s owed:

| | s |
|---|--:|
| The fault keeps the last node down, and the restart gate has to hear from it | 9.5 |
| That node's process starts | 4.2 |
| The map's group is let in, and elects | 1.0 |
| The other groups have the map confirmed, are let in, and elect | 1.1 |
| Cold nodes on full cores start the probed objects | 3.5 |

So objects took writes within 4 s of their shard having a leader, and nothing was changed. The rehearsal still took up to a quarter of a core on each node in the first three of those seconds.

## Rolling restarts around the changes for late hosts

Each is one run of `--pin --cores 1 --rate 400 --warm 10 --faults rolling:210`, with only the quick compiler, on a busy machine. All kept every promise that they exercised. The last was judged by the stricter check.

| | The longest owed wait, s | Ready after, s |
|---|--:|--:|
| Before | 4.3 | 34 to 39 |
| New hosts stand aside for their cold code, which [was removed](lateness.md#options). `stutter:7` followed, with 2.2 s | 7.5 | 36 to 54 |
| As it is | 6.7 | 30 to 41 |

## The stricter check, after the work on speed

The check now owes service as soon as P5's own conditions hold, whatever `/readyz` says. A node that is not ready although nothing has changed for 60 s is a breach. A second reader found that every breach of the old check still is one.

`--pin --cores 2 --rate 1200 --faults known` at adae9137 **kept every promise that it exercised,** with 691,410 requests. The longest owed wait was 6.9 s, in `all-killed:503`. The longest of any kind was 22.4 s in that fault, which keeps one node down for its first 9.5 s.
It had ten cores of its own beside other work. The hypervisor took 0.1% of their time, and 3.8% in the worst five seconds. The other three commands have not run on this code.

## The run with operators, with its features

These had `--features deeds,rooms,imports,whispers --tokens 1 --rate 30 --objects 20 --restore 0`, and five cores that builds and simulations also used, on a busy machine.

| Further options | Verdict |
|---|---|
| `--seed 1 --seconds 150 --operators move,shares,deploy --faults calm,kill,stutter,isolate,resets,term,half,empty` | **Not judged.** Its first import never ended, and blocked a deploy, so the run was stopped. That was [a bug](bugs/import-hangs-and-blocks-deploys-beside-typescript-sql.md) |
| The same, after that fix | Kept, through seven faults and six deploys. It had 13,127 writes of the usual load, 689 unnamed and 647 named independent calls, 223 webhooks, three erasures and six imported objects. All 124 gaps in the sockets' messages had their `missed` frames |
| `--seed 2 --seconds 240 --operators move,shares,deploy,list --faults calm,kill,stutter,isolate,resets,term,half,empty,all` | Kept, through ten faults, with 15,942 writes of the usual load and 150 gaps. Its notes have leads that were not traced: 12 writes timed out and 20 events came late while service was owed, and some alarms, messages and effects were up to 59 s late. The first examples all lie in `all` and the `half` that followed it. Two simulations shared the cores |

`spoil.js` caught all 52 ways of spoiling the third record. In the second it caught all but the one for listings, of which that run had none.

While faults follow each other closely, nearly any `missed` frame has one within the 10 s before it. So a frame without a cause can show only in a calm stretch.

## After the work at the limits

`--pin --cores 2 --rate 1200 --faults known` at 3b36a0524 **kept every promise that it exercised,** with 689,874 requests. The longest owed wait was 5.4 s, and the longest of any kind 21.3 s, both in `all-killed:503`.
It had ten cores of its own beside other work. The hypervisor took 0.1% of their time. The last fixes of alarms, of early merges and of kept instances' memory came after it.
