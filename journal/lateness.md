# Moving objects by measured lateness

## The problem

Two things showed that a late host kept its objects for too long.

- **The tail.** At full size, [41% of the slowest writes](where-the-time-goes.md) passed one machine of 15, which had 15% of its time stolen. `Relief` acted only on a host that had fallen behind, and this one kept up.
- **Waits of 20 to 50 s.** A restarted host on a crowded core was handed more than it could serve, beside two warm standbys. [The bug's page](bugs/late-host-keeps-its-objects.md) has the trace. `Starvation` asked whether a thread got a core within 30 ms, and it did.

Neither mechanism knew how long calls waited, or how long they would wait elsewhere.

## The design

`Lateness` measures that wait. About twenty times a second, at random moments, it notes how late its own timer is, and how long the slowest loop keeps a call waiting for its turn. Two things act on it, at two speeds.

| | `Respite`, which replaces `Starvation` | `Relief`, with `PausedHosts` |
|---|---|---|
| Is for | Tenths of a second and more | Milliseconds |
| Who decides | The host, so it needs no coordinator | The coordinator, so there is no herd and edges agree |
| Compared with | The hosts that are next in line for eight of its shares, with two round trips added for another region | The median host of its region |
| What moves | Everything, with one log entry for each tenancy | What fits in half of the neighbours' room, object by object |
| Not a flood, since | A probe finds that others take the machine | It serves no more than its part, and does not fill its cores |
| Not by chance, since | Two probes agree, and the lateness is not falling | It was late in eight seconds more than it was not |
| No flapping, since | Each relapse doubles the pause, up to 30 s | Each move that was over within a minute doubles the proof |

`/readyz` fails while a host stands aside. A new host waits for its objects with no time limit. If they stay away for other reasons, it is ready once it has kept up for 20 s on end, [also if a job slows their return](bugs/periodic-job-keeps-a-restarted-host-unready.md).

## Options

| Option | What became of it |
|---|---|
| Any loop that is 0.5 s late gives up a third of its busy objects, while some host has room | An earlier experiment. It cannot tell a flood from a slow host, and the host with room need not be the one that gets the objects |
| Only the coordinator decides, and the map can give a part of a host's shares to another region | Not built. A standby has no tenancy to hand objects to, a host without CPU cannot release them one by one, and the map would need a new format |
| Only the host decides, also for the tail | Not built. Edges remember that a host declines, and not for which shares, so it could not keep a part. Several hosts could also leave at once |
| Read stolen time from `/proc/stat` | Not built. It misses quotas and other processes, and says nothing of how long the pauses are, which is what calls feel |
| Drop the probe, and go by lateness alone | Not built. An idle host is punctual under any quota, so it would come back again and again |
| A new host stands aside even if its own threads fill its cores | Built, and removed. In `rolling:210` on one core a region, hosts stood aside three times and lost what they had taken back. They were ready after 36, 51 and 54 s, and the longest owed wait was 7.5 s. The code from before had 34 to 39 s and 4.3 s, on a calmer machine. Without it they were ready after 30 to 41 s, and the longest was 6.7 s, by a check that had meanwhile become stricter. [The patch](new-host-stands-aside.patch) puts it back |
| Require two seconds of lateness from every host | Built first. A host on an eighth of a core then left after 4 to 10 s, and writes waited 3 to 3.6 s. One that gets under a third of a core now needs only the last second |

## Results

These are single runs on five cores of a machine whose other cores were overloaded, so they are only leads.

| | Before | After |
|---|--:|--:|
| `restarted-host-is-swamped-beside-an-idle-standby`, on five cores in place of six: the longest wait, s | 8.4, and rising at the end | 2.6; 1.7 |
| `slow-host-keeps-its-objects`, cut short: the same | 5.6 | 4.5 |
| `somewhat-slow-host-keeps-its-part`: the same | 25, [in an earlier release](slow-hosts.md) | 2.1 |
| `paused-host-makes-the-tail`: a write's p99 in ms, which is 40 without pauses | 95 until the objects moved | 42 |

One further run of the first script reported 9 s. That wait began before the host had restarted, at the cold standbys. `busy-object-goes-to-a-cold-host` passed with 5.3 s.

In the last, the first objects left after 8 s, and the last after 22 s. The p99 rose by 10 ms during the move. All were back 15 s after the pauses had ended.
When the pauses went on to the next host every 15 s, the objects moved once, in vain, and then stayed for five more spells. The p99 was 95 to 99 ms during that move and 92 to 95 without.


## The lead of a shard on such a machine

A write passes its shard's leader twice: as a batch, and as the follower's acknowledgement. If the host is on the same paused machine, it shares those two waits. So moving only the objects spares a write nothing, and adds a hop. We first moved them all the same if the pauses were long, since the machine then has less to do. With `LEADS=1 PAUSE_MS=100`, the script's p99 was 135 ms before the move and 135 ms after it. So `PausedHosts` now leaves such a host alone, and it is relieved only if it falls behind.
**The cluster at full size had a host and a leader on each of its 15 machines, so this change does not shorten its tail.** It does so where hosts run apart from stores, and then only for the hosts' part.

Moving the lead does not pay either. The next replica is 30 ms or more away, and its nearest follower is the same paused machine. So [the rule for slow leaders](slow-leaders.md) stays, which acts from 40 ms on. To get away from shorter pauses, a shard would need a second replica at home that is up to date and can take the first one's vote. Draining the store does that today, but copies its tables from the slow machine, and takes about as long as stolen time stays in one place.

## What is left

- `SlowStart` and `TurnDelays` stay. They keep objects from coming to a cold host, before it is late. We had no quiet machine on which to show that lateness alone would do.
- A host that stands aside on a crowded machine stays aside and unready while its successors have room, although it might serve a part of its load.
- Pauses are compared only within a region. A region's only host keeps its objects until it is 150 ms later than its standby, plus the distance.
- Each object that an edge has a hint for still needs one answer from the late host before it goes elsewhere. We did not time that by itself.
- None of this has run on many machines, or under a real hypervisor.
