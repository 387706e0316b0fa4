# Giving way to a failover

## The problem

When a region was lost at peak, its last object was back after 12 to 16 s. The survivors were full, and lost objects got only about a sixth of their answers.
The backlog was spread over the lane, the links, the heir and the clients' connections. No single queue was late enough to hold other calls back.

## Options

| Option | What became of it |
|---|---|
| Make hosts and lanes call themselves overloaded sooner | Not built. That would refuse every burst, and would still miss a backlog that is spread out |
| Let each object have one open call for each lane | Not built. By our estimate that holds back only a quarter of `peak`, and the cheapest calls |
| Once one takeover has taken 600 ms, leave new work 128 places | Tried. New work fell to a sixteenth. In `full-heir-takes-every-object` nothing was full, and untouched writes still waited 6 s |
| **Steer a limit by the takeovers' average time, with a floor in proportion to their number** | Kept, as `Takeovers`. In that script untouched writes waited 1.3 s |

## Results

These are single runs of `peak-region-loss`, with a quarter of the connections and, in all but one, a temporary trace. The servers had six cores of a busy machine, and the generator two.
At a quarter of peak the edges were limiting calls even before the fault.

| | Half back, s | The last back, s | The others' p99, s |
|---|--:|--:|--:|
| A fifth of peak, one edge in each region: as before | 8.6 | 18.0 | 8.8 |
| 128 places, and at least 4,096 claims under way | 5.1 | 7.3 | 8.8 |
| `Takeovers`, and a longer target for claims | 6.5, 5.4 | 9.6, 7.7 | 9.5, 6.3 |
| And [quicker resends and declines by halves](bugs/region-lost-at-peak-comes-back-late.md) | 8.0, 7.1 | 11.3, 10.0 | 13.8, 9.4 |
| A quarter of peak, two edges: `Takeovers`, and a longer target | 7.6 | 14.3 | 12.6 |
| And quicker resends and declines by halves | 8.0 | 11.2 | 8.9 |

We measured none of these changes quite by itself. The last two gained at a quarter and lost at a fifth, by about as much as equal runs differ. We kept them because the trace no longer shows an idle heir beside a full one.

## Cost

The work is only put in another order. Calls to busy objects wait while the lost ones come back, and some get `overloaded`. The slowest write took 11 to 21 s with its retries, against 20 s before.
The limit applies to all of a lane's new work, even to calls whose host inherits nothing.
