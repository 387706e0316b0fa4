# Cold starts

## The problem

At the baseline a cold write's p99 was 275 ms above the floor, and a cold read's 234. The aim is one more round trip to the nearest
region: 30 ms from a or b, and 80 from c.

A dormant object met that already. It takes a claim and then a commit, and the claim's answer brings the first 8 KiB of its state ([now](large-state.md) only its cells).
The tail was all new names, a fifth of the cold calls, which took these steps one after another:

| | |
|---|---|
| Find the home on the nearest replica; try the call on a host | in the caller's region |
| Create the home | to the partition's leader and back, and that leader's commit: up to 150 + 80 ms |
| Claim | 30 or 80 ms |
| Commit | the floor |

## What we built

**The claim beside the home record.** As the edge asks the directory, it tells the host that it would pick to claim the name in the
shard that it proposes. The *call* still waits for the directory's answer, and goes to whichever shard that names. So if two regions
race, both shards may grant a lease, but no call ever reaches the loser's and no turn runs there. Its host lets go when the object
has idled, and an empty lease record stays behind. Nothing is claimed until the trial has shown that the call is sound and writes.

**The directory is led from the centre.** Partitions' leaders were spread over the regions, so a third of each region's new names
went to the worst one. Now they are in the region, or regions, from which the worst-off caller waits least.

Above the floor, in ms, in two rounds of all four; the last also ran once before them.

| | Cold write, p50 | p99 | Cold read, p99 |
|---|---|---|---|
| One after another, leaders spread (`b5cadc4`) | 39, 41 | 270, 271 | 233, 233 |
| Overlapped | 42, 40 | 238, 237 | 235, 233 |
| One after another, leaders in the centre | 47, 40 | 208, 204 | 118, 116 |
| **Both** (`4d8d517`) | 39, 44, 38 | **121, 128, 119** | **117, 120, 115** |

The two middle rows are `4d8d517` with `Placer`, or with `Journey` and `Homes`, as they were before it. The servers had 5 cores, and
each run had about 3,500 cold writes:

```sh
./tenure bench peak --scale 0.02 --set objects.named=16000 --set objects.active=1000 --set objects.filled=1000 \
  --set share.dormant=0.16 --set share.new=0.04 --warm-up 10s --duration 15s \
  --dev "--rtt 30,80,150 --node-option=--idle-release=8s"
```

We had expected the overlap to be the larger gain. It is the smaller, and each needs the other to pay in full.

**The aim is missed for new names**, by 30 ms from b and from c: they pay the way to a, and a's commit.

## What it costs

- When the central region is lost, all new names wait for an election, and not a third of them. In the one such run that we kept, the
  slowest cold write took 2.7 s. Names that have a home are found on any replica, as before.
- With more than three regions, the others have no replica of any partition, where they had one of a few. A name that an edge has no
  hint for then costs the way to the nearest. We have not measured that. Replicas that do not vote would cure it.

## What we did not build

| | Why not |
|---|---|
| Loading while the claim commits | The claim's answer already carries the state. What does not fit is fetched from a leader in the host's own region, as is a key |
| The first commit right behind its claim | Its turn would start without a lease. Storage would fence it, but P0 promises that it does not run |
| A new name's commit beside its home record | Two regions would each run a copy |
| Believe the local replica once it and the leader both have the home on disk | Sound, and it would meet the aim. But Raft tells a follower only what the leader has committed, so it takes surgery in the engine |
| Reserve a shard's free leases for the host at home | Dormant objects would need no round trip, and p50 would fall to nearly nothing. But p99 would not move, and a dead host would hold up objects that it never had |

## How it is checked

The simulation held each turn against *any* shard's lease, which a stray one would have satisfied. Now only the lease in the name's
home counts, and none before the directory has committed one. In 500 more seeds both edges meet a new name every second or so; they
left 4,640 stray leases and broke no promise. With the call sent along with the claim, that test fails.
