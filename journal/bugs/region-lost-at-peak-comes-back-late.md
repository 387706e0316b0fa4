# A region that is lost at peak comes back late

**Found by** the benchmarks of 0.3.0, in which the last object was back after 12.5 to 15.7 s. **It is open.** Time ran out after this account, and no change was tried.

## The account

This is one run of `peak-region-loss --scale 0.25` under `bench/account`, with two edges in each region and a quarter of the connections. The servers had six cores of a busy machine, and the generator two.
Of 41,668 lost objects, half were back after 9.0 s and the last after 14.2 s. No call failed, and no survivor lost a tenancy. The generator was up to 0.9 s late.

| Seconds after the loss | Answers a second, with 25,000 new calls | Claims a second | |
|---|--:|--:|---|
| 0 to 2 | 9,000 to 16,000 | | Elections. The near heir begins to claim after 1.3 s |
| 2 to 5 | 15,000 to 18,000 | 1,000 to 3,000 | The cores are full, and compilers have 2 to 2.5 of the six |
| 5 to 8 | 20,000 to 30,000 | 4,000 to 5,000 | Only the far heir claims |
| 8 to 12 | 28,000 to 30,000 | 4,000 to 7,000 | The heirs take turns, and edges get about 1,000 redirects a second |

## Leads

- **The near heir is passed over for too long.** It had worked off its queue after 4.3 s, and got next to no claims until 8 s, while the far heir held 4,000 to 9,000 calls.
  That fits `Candidates`, which avoids a host that has declined for its lag, a further second, and up to 4 s more. We did not record the declines.
  A host that is merely full could be asked again sooner. On one machine that would save round trips, and little CPU.
- **Busy objects hardly give way.** Edges refused at most about 1,000 calls a second. Hosts held at most 12,000 calls, and the rest of the backlog waited for the generator's connections, where no limit sees it.
- The heirs made 53,000 claims for those 41,668 objects.

A host's loss was not measured. `full-heir-takes-every-object` still fails, with 12.1 s.
