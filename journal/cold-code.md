# Cold code on small nodes

## The problem

The JVM runs a method in the interpreter, then in quick code that records a profile (tier 3), and at last in optimised code. Tier 3 is slow, and is meant to be brief.
On a small node [the optimiser has niceness 10](cold-hosts.md). On full cores it ran for 0.6 s in 60, so thousands of methods stayed in tier 3, and that kept the cores full. A rolling restart on two cores a region had owed waits of 11.5, 15.9 and 10.7 s on a quiet machine.

With only the quick compiler, and so no profiles, those were 7.5, 3.5 and 6.6 s. But a warm request then costs about 1.45 times the CPU. We looked for a design that gets both.

## Parking code until the optimiser has time

Quick code that only counts its calls (tier 2) is nearly as fast as code that counts nothing. The JVM can keep methods there while the optimiser has a queue, which `Tier3DelayOn` and `Tier3DelayOff` govern.

Setting both to 0 gained little. We guessed that the queue was empty now and then. The JVM's source shows another cause: a method that has run ten times its threshold, which is 2,000 calls, counts as *old* and is exempt. That is every method that matters.
`TieredOldPercentage` lifts the exemption. Only old methods are safe from being dropped from a queue after 50 ms without a call, so `TieredCompileTaskTimeout` has to rise too. We call these four options *parking*.

Three new nodes with one core each served a closed loop of chat calls. Each row is one run on a very busy machine, where equal runs differed by up to half. The two groups ran on different cores.

| CPU for a call, µs | Ready, s | 8 to 16 s | 16 to 24 s | 40 to 48 s | 56 to 64 s | Methods left in tier 3 |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 19.4 | 330 | 266 | 176 | 140 | 3,522 |
| Only the quick compiler | 13.1 | 172 | 158 | 142 | 153 | 0 |
| **Parking** | 15.6 | 244 | 176 | 188 | 142 | 875 |
| &emsp;with the optimiser at niceness 0 | 14.7 | 685 | 462 | 135 | 109 | 1,477 |
| &emsp;with `Tier4LoadFeedback=1000` | 14.1 | 331 | 244 | 181 | 130 | 783 |
| &emsp;with rarer looks at tier 2, and later profiles in the interpreter | 12.7 | 309 | 196 | 169 | 124 | 719 |
| &emsp;with brief profiles, of 250 calls | 12.0 | 190 | 189 | 129 | 112 | 577 |
| *The second group:* as it was | 16.2 | 395 | 297 | 267 | | 3,662 |
| Only the quick compiler | 12.1 | 268 | 221 | 207 | | 0 |
| No further than tier 2 | 14.7 | 204 | 199 | 173 | | 0 |
| As it was, at niceness 0 | 18.6 | 549 | 350 | 182 | | 2,657 |
| Both delays at 0, no timeout, rare looks at tier 2, `Tier4LoadFeedback=1000` | 13.6 | 302 | 241 | 245 | | 299 |
| &emsp;at niceness 0, with looks four times as often | 19.5 | 375 | 278 | 160 | | 435 |

The optimiser's usual priority reaches the best code soonest, but makes the first half minute much worse, and that is when calls wait.

## The waits

These are the longest owed waits of the check from outside, in seconds, with two cores a region. In brackets is the number over 10 s. The runs of a row ran side by side, on ten cores each.

| | Time that the hypervisor took | Parking | With brief profiles | Only the quick compiler |
|---|--:|---|---|---|
| Apart and secure: the cold start | a third | **12.0** (14) | **12.5** (12) | **13.2** (2) |
| &emsp;`rolling:210` | | **18.4** (36) | **19.4** (181) | 9.0 |
| The same: the cold start | 6% | 8.3; 8.7 | | |
| &emsp;`rolling:210` | | **10.9** (1); 9.7 | | |
| Crossed: the cold start | a sixth | 4.5 | 2.1 | 1.7 |
| &emsp;`grow:303` | | 5.2 | 5.7 | 5.3 |

In the first row's runs, both kinds of parking also broke promise 17, that edges answer in time. An earlier set of runs was lost to a time limit of our own.
So parking was enough where two nodes share two cores, and not where four or five do. A node cannot know at its start how many neighbours it will have, and the JVM cannot change its compilers later.

## A warm request

Each is one run of `peak`'s mix, with the variants side by side.

| | As it was | Parking | Only the quick compiler |
|---|--:|--:|--:|
| 10,000 requests/s on six cores, of which each node counts two, after 50 s: CPU, µs | 238 | 231 | 337 |
| &emsp;a write's p99 above the floor, ms | 13.7 | 12.9 | 20.2 |
| 12,000 requests/s on seven cores, after 30 s: CPU, µs | 188 | 194 | |
| &emsp;a write's p99 above the floor, ms | 9.5 | 9.5 | |

## What we chose

The launcher decides by the cores on which the node may run.

| Cores | Compilers | Why |
|---|---|---|
| One or two | Only the quick one | The promise comes first. **It costs 1.42 times the CPU here, and 1.45 in earlier runs,** so such a node carries about 30% less. The figures of [a node on one core](one-core.md) are from before |
| Three or four | Parking | The optimiser has niceness 10 there too, and parking cost a warm request nothing. We measured it on one, two and seven cores, but not on these |
| More | As it was | Their optimiser keeps its share, and parking gained nothing on seven cores |

`_JAVA_OPTIONS=-XX:TieredStopAtLevel=4` gives the smallest nodes their optimiser back, for a comparison.

## What is left

- The launcher asks `nproc`, which knows nothing of `-XX:ActiveProcessorCount`, and in most versions nothing of a container's quota. A node that is small only in those ways compiles as it did. So do the nodes of `dev`.
- When the hypervisor took a third of the time, even the quick compiler missed the limit in a cold start.
- We did not try JDK 25's cache of profiles again. It [needs a cluster under load at every build](one-core.md#the-first-minute-belongs-to-the-compiler), and knows nothing of users' code.
