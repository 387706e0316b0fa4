# A slow host costs no more than a dead one

`Starvation` has since been [replaced](lateness.md).

## The problem

A host on an eighth of a core still renews its tenancies, so nobody replaces it. In `stress/slow-host-keeps-its-objects`, 02eea3b8's writes fell from 2,500 a second to about 500, and had waited 18 s when the fault ended.

[The earlier rule](warming-up.md#the-way-home) read a thread's wait for a core from `/proc`. That misses a process that is stopped, and time that a hypervisor takes. It also gave the objects up if every host was as slow, and took them back by a timer.

## Options

| Option | What became of it |
|---|---|
| Hand objects on whenever a host is behind and another is not | Not built. It cannot tell a slow host from a flood, which would go from region to region and harm each. Declining for lag was a form of it, and [has gone](pacing-takeovers.md) |
| Add up how late a timer fires | Not built. A quota has a period of 100 ms, and a timer in step with it is never late. An idle host is punctual too, so this cannot show that a host is well again |
| **Late timers raise the suspicion, and a thread that spins decides** | Kept, as `Starvation` and `CoreProbe` |

The probe reads the clock without pause for up to 400 ms, and adds up the gaps of over 30 ms. A host is starved if two probes in a row are absent for two thirds of their time, while the process uses under a quarter of its cores.
It then pings other hosts of its shards, whose answers say whether they are fit and have room. If one has, it ends its tenancies, which frees all leases with one entry each. Releasing the objects one by one would be work for the very host that has no CPU.

It comes back after four good probes in a row, or when no other host is fit. Standbys then return its objects at a pace that rises only while it keeps up.

## Results

Four nodes and the client shared three cores. Each figure is one run.

| | The longest wait, s | Refusals | All 1,000 objects back home after, s |
|---|--:|--:|--:|
| 02eea3b8 | 18.1, until the fault ended | 91,000 | They never left |
| With the probe | 3.0 | 0 | 20 |

## A host that is only somewhat slow

On many machines, one host with two of its four cores stolen served 6,500 of its 16,000 calls a second, for minutes. It passed every probe, its neighbours had idle cores, and its region's edges refused calls all that time.

The coordinator already shares a region's objects by slots, and hosts already hand objects over at a pace that the receiver sets. So `Relief` only lowers the slots of a host that stays behind, to about what it serves. No host declines anything, and edges agree on every owner.
A flood is told from a slow host by the calls that it serves: a flooded one serves more than its neighbours.

In one run of `stress/somewhat-slow-host-keeps-its-part`, the refusals ended 28 s after the host had slowed down. They were 5,000 a second until then. We did not run that script without the change, nor the change on many machines.

One write waited 25 s in that run, since it lost the draw in each attempt. A write now waits for admission in a line for its key's age.

## What is left

A region's only host gets no relief. One whose costly methods are behind [now does](bugs/one-full-host-fails-its-busiest-callers.md#what-was-mended).

A host that shares its core fairly with seven other busy processes waits about 25 ms at a time, and is not called starved. We kept the earlier limit of 30 ms, because on a machine that is merely full every host would otherwise fail its probes.
