# Sharing a loss by the survivors' room

## The problem

All of a lost shard's objects went to its refuge, even if that had a sixth of a core while another region was idle. [Declining](bugs/full-heir-takes-every-object.md) came too late, since the heir had taken 7,000 calls before it was behind.

## Options

| Option | What became of it |
|---|---|
| The heir declines when it is behind | Built earlier, and kept for what cannot be foreseen. The last of 30,000 objects was back after 13 to 18 s |
| Each edge weighs heirs by their answers to pings | Not built. Edges would disagree, and each disagreement makes two hosts contest a share |
| **The map has weights, settled before the fault** | Kept, as `HeirWeights` |

Room is the idle time of the cores that a node may use, since its own use says nothing of its neighbours'. An heir is taken to need twice the load that it inherits.
While every heir has that, the map says nothing. Otherwise only the excess goes beyond the refuge, because a write there crosses between regions three times.

## Results

`full-heir-takes-every-object` ran twice on four cores of a busy machine, with standing heirs as well. We did not measure the two apart.

| | First run | Second, on a later commit |
|---|--:|--:|
| The last object was back after, s | 9.3 | 11.6 |
| The longest wait of an untouched object, s | 0.7 | 1.4 |

So the script does not pass reliably. No write at the far heir was acknowledged before about 3.2 s. Each first write there takes four trips of 150 ms, so the script's 4,000 connections need another 4.5 s at best.

On one machine all survivors have the same room, and [nothing was gained](whose-time.md#side-by-side).

## What is left

- The weights stand still during an outage, so an heir that fills up later can only decline.
- A lost host's objects are weighted among its neighbours, but go abroad only when those decline.
- A standby opens its tenancy only when it is called on, which costs a far heir two slow commits.
