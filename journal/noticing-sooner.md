# Noticing a failure sooner

## The problem

A tenancy lasted 2.5 s, and the other timers in the hosts, the edges and Raft had been tuned by hand to fit it. None knew the distances
between the regions. No failover could begin before 2.5 s, which was already the whole target for an idle host.

## The decision

`Timeouts` derives them all from `--failure-timeout` and from the longest round trip in the cluster map. The default is 1.5 s.

The lower bound comes from the worst placement. A host that is far from its shard needs two round trips to commit a renewal, and sends
the next within a fifth of the tenancy. At 150 ms that takes 600 ms of the 1,350 ms for which a host trusts its lease. A tenancy is therefore never
shorter than eight round trips. The upper bound of 3 s comes from P5, since a failover with a change of leader can take three tenancies.

A new leader used to give every tenancy a second of grace, including those of the hosts that had died with the old leader. It now extends grace
only to hosts that its node has heard from lately.

At first a busy host got no grace either. Its last renewals are applied only after the election, and applying them set the time at which it was last heard back to
their arrival. That time now only moves forward. `ShardTest` had a case with a late renewal and a case with a host that kept asking, but none with both.

Safety does not depend on nodes agreeing about the setting, because a tenancy's length is fixed in the log when it opens.

## What it gained, and what is not known

For a frozen host, the first claims by its successor came after 1.6 s. [The whole failover](leases-by-share.md#measurements) gained less than that suggests.

The price is that a host which pauses for 1.2 s may lose its objects, where it used to be safe for 2 s. That costs time and never an answer.
Torture's `freeze-near-lease` now also wakes its victims around the new limit. `--failure-timeout 2500ms` restores the old length.

We ran `peak` at 15,000 requests/s for an hour with each setting, at `a1079df`. Each run had a machine of eight cores for all nine nodes and the generator.

| Tenancy | The machine was busy | Tenancies lost | Elections | Failed requests |
|---|--:|--:|--:|--:|
| 1.5 s | 78% | 0 | 0 | 0 |
| 2.5 s | 70% | 0 | 0 | 0 |

So the shorter one cost nothing here, and it is the default. An hour at the full rate, with its larger heaps, has not been run.
