# What a takeover costs

## The problem

[At full size](failover-at-full-size.md) a frozen region's 167,000 objects were back after 7 to 9.5 s, and a frozen host's 35,000 after 4.2 to 5.9 s. That study blamed three passes through the shard's one loop, claims that went through the log, and contests of unknown origin.

We counted each step with temporary counters, at a tenth of the size on a shared machine and at full size on a machine of its own. A profiler ran only in the small runs, so its figures are leads.

## What a takeover needs

| For one lost object | The least | Before | Now |
|---|---|---|---|
| Commits until its write is acknowledged | 1 | 1. But 2 if it waited for the standby's tenancy, or if its share had been given up | 1 |
| Commits from a standby's first request until its first acknowledgement | 2: the opening and the write | 3 | 2 |
| Passes of the shard's loop | 2: logging and applying | 3, or 4 with a claim in the log | 3 |
| Lookups in the directory, if its client has moved to another edge | 0 | 1 | 1 |
| Loads beyond its look | 0 | for about one in ten, and for all with rows that were claimed in the log | for about one in ten |

## Two causes of claims in the log

**Heirs contested their own shares,** which [was a bug](bugs/heir-contests-its-own-share.md).

**A standby had no shares until its first batch was applied.** So all calls that had waited for its tenancy were claimed in the log, and their objects then started a thousand at a time.

| Option | What became of it |
|---|---|
| Wait for the shares, and then look | [Tried earlier](standing-heirs.md#what-failed). It takes as many commits, and a round trip more |
| Send the look with the first batch, and have the leader hold it until that is applied | Not built. It paces the starts, but saves no commit |
| Standbys always keep a tenancy | Not built. It would save the opening's commit too, but every loop would renew across regions all the time |
| The opening takes the shares | Not enough by itself. A tenancy's clock began with its first batch, so no turn could have started sooner |
| **The opening takes the shares, and counts as a renewal** | Built |

The answer to an opening is now a whole result, for batch 0, with the deployment's mark and the keys' clock. The host counts from when it first asked, and replicas from when they had the entry, exactly as for a batch.
So no model needed a new rule. In `leases.pml` it is a first batch that only renews, and `standing.pml` already lets the log give a share unasked. An entry of format 5 ignores the shares, and its answer has no result.

**A lost answer would have made things worse.** The host would ask again, and the first tenancy, which nobody serves, would keep the shares for 1.5 s. The lead moves to the refuge at just that time. So every replica remembers in memory which question opened a tenancy, and a repeat gets the same one (`Openings`).

An idle heir learned of the shares that had passed to it only with its next renewal, up to 300 ms after the calls. The leader now tells it at once, by a result for batch 0.

### Results

These are three pairs of `peak-region-loss` with 10 s of load after the freeze, in turn, with the counters running. **The hypervisor took too much in all six, and less in each run than in the one before. So they say nothing about waits,** and favour the later of each pair. Only the counts hold.

| | a24f3ed58 | With both changes |
|---|---|---|
| Claims in the log, in the first 7.5 s | 20,000; 22,000; 26,000 | never over 200 in half a second, and mostly under 100 |
| The last object back, s | timed out; 15.7; 11.0 | 16.9; 12.7; 10.0 |
| The others' p99, s | 21.5; 6.7; 4.4 | 9.2; 5.0; 3.0 |
| Stolen, % | 27; 17; 13 | 23; 13; 5 |

The two changes were not timed apart. By the counts, the opening accounts for about 20,000 of those claims, and the contests for up to 6,000. In the simulation, `ColdWriteTest` has 41 of 41 claims in the log without the opening, and none with it.

## Tighter pacing gained nothing

A lost host's heirs each send up to 4,096 claims for each loop, and aim at 700 ms, although a commit takes 35. One earlier run had suggested that a smaller window protects the other objects. [This patch](patches/claims-fitted-to-commits.patch) aims at four commits and 100 ms, and shrinks the window to match. That leaves a region's standby as it was.

| `peak-host-loss`, in turn | Without it | With it |
|---|---|---|
| The last object back, s | timed out; 4.38; 3.92 | 4.43; 4.85; 3.83 |
| The others' p99, ms | timed out; 563; 278 | 449; 703; 293 |
| The longest mean of the shard's batches in half a second, ms | timed out; 133; 88 | 155; 166; 103 |
| Stolen, % | 45; 0.1; 0.0 | 5.6; 0.2; 0.0 |

The window did bind, since claims waited 300 to 800 ms for it. But the shard's batches were no quicker, so it is not adopted.

## Where the time goes now

This is the third run without the patch. The first objects are back after 1.6 s, half after 2.8 s and the last after 3.9 s, against a limit of 2 s.

| Of 24 cores | A second before | Seconds 2 to 3.5 |
|---|--:|--:|
| Serving: the region's edges; hosts; store | 2.2; 2.0; 0.7 | 2.8; 2.0; 0.7 |
| Serving in the other regions | 9.8 | 7.5 |
| Compilers | 0.7 | 5.0 |
| Collecting, disks, and the counters themselves | 2.2 | 3.7 |
| Serving threads that wait for a core | 5 | 29 |

**The heirs get no more of the machine than before the loss.** A look takes 30 ms and a batch 80, but a call waits 150 to 750 ms at its host's intake and 400 ms for its start. A region's loss looks alike: the compilers take 4.5 to 5.5 cores for four seconds, and the standby's five loops get 2.2.

In a small run of 40,000 takeovers, the code that is special to them took about 4 µs each at the host and 5 µs on the shard's loop, of which the look was 2. The directory's lookup was about 5% of all serving. The survivors' compilers took 140 µs for each, which was more than all their serving.

## Wrong guesses

- *The shard's loop is the limit.* The store that led the shard used 0.6 to 1.1 cores for all its groups. It was late because it waited for a core. So we did not build a look that avoids the loop, which would save 2 µs.
- *Another host contests the shares.* Nobody did.
- *Claims crowd the other objects out at the shard.* They wait for cores, like everything else.

## What stands in the way

On one machine it is the compilers, which take about 16 core-seconds after a host's loss and over 25 after a region's, out of five to ten spare cores. [Several ways to shrink that](failover-at-full-size.md#what-failed) have failed or cost the main job too much.

Two passes are still spare. A moved client's first call asks the directory, although the heir's look would prove the home. And a call that has no hint, and comes before the lost host's tenancy has ended, is claimed in the log only to be redirected. That happened 1,500 times in a host's loss, while the heirs were still idle.
