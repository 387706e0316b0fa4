# One full host fails its busiest callers

This is [partly mended](#what-was-mended). It was seen [through 300 sites](../three-hundred-sites.md) with the servers of `7c6e2ffa`, and [on bad machines](../where-the-time-goes.md#what-limited-3b49e20f) with those of `3b49e20f`. It loses nothing, and gives no wrong answer.

## What happened

At 400,000 requests a second, region c froze for 35 s, and regions b and d took most of its objects. Then 80,000 requests failed after 15 s of refusals. Of the 50,000 writes among them, 48,000 were to objects that the fault had not touched.
No call to a dormant object or a new name failed. At 600,000 a second, 39,000 requests failed in the same way with no fault.

## What the records show

- **A few hosts were overloaded, and their neighbours were not.** Twenty seconds after the freeze, only one of region b's eight hosts still reported pressure. It was the slowest machine, and had been 78% busy before any fault.
  From then on, at intervals of ten seconds, its pressure was 547, 11, 953 and 765, while the other seven reported 0. It kept its objects, and handed over 38 a second.
- **That host refused nothing.** Its region's sites refused 14,000 to 31,000 calls a second, retries included. It served 12,300 a second, and the few hundred a second that failed were about 3% of that.
- **The failures were few callers'.** Ten seconds held 1,547 failures of one generator and none of three others. A generator's busiest object gets about 200 calls a second, over one socket.
- **Retries cost the full host more.** It made up to 1,400 key lookups a second, and its neighbours under 120.
- In region d, three hosts had the same for 10 to 20 s, and recovered.

## The likely cause

This is from reading `AdmissionController` and `ConcurrencyLimit`, and no run has confirmed it.

1. Each of the 60 sites has a limit of its own for the host. All halve in a second while it reports pressure, and grow up to fourfold when it does not, all at once. The swings of its pressure suggest that they overshoot together, so the host is idle for part of the time.
2. A socket's later calls wait behind its first. If that is overdue after 400 ms, all are refused together, and all come back. A busy socket's line also gets an eighth of a light line's places. So the whole shortfall lands on the busiest sockets, which never catch up.
3. Nothing removes the shortfall. The host is not slow enough to be relieved, and most of a core of its machine was idle.

Rule 7 of [flow control](../../docs/flow.md) means the second point: a flood waits behind itself. The fault is that a host stays 3% short for 45 s beside seven that have room.

## What was mended

[Relief](../slow-hosts.md) came after that run, and should have removed the shortfall. `stress/nearly-full-host-refuses-for-long` showed that it often did not begin: a host whose turns queue beside a punctual loop reports no pressure.
These are single runs of three hosts with a core each, on a busy machine. The script changed between them, so the shortfall differs.

| | The host is short by about | The longest wait, s |
|---|--:|--:|
| Before | 15% | 38, and still rising when the run ended |
| A host is also behind if a tenth of its turns are late (`LateTurns`) | 10% | 20 |
| It also keeps less than it serves, and hands busy objects over first | 15% | 12 |
| That, and hands over four times as fast, but beside nearly full neighbours | 35% | 34 |
| The same, beside neighbours with room | 50% | 39, and rising |
| It is judged by the calls that it answers, and not by those that reach it | 35% | 18 |

**So the script still fails its 10 s.** Relief waits five seconds, handing over takes the host's own time, and the busiest objects are served last until the backlog is gone.

On [the second cluster](../three-hundred-sites.md#the-second-cluster), the same faults failed 10 to 526 requests in place of 80,000. It had other machines, and the resending of rooms' calls and admission had been mended too.
