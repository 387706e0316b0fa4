# The waits while a cluster grows

## The problem

On real processes, the p99 was 118 to 375 ms above its floor while shares moved, and the longest wait 2.2 s. We expected the freeze to be the cause.

## What a trace showed

In the simulation, with a commit of 35 to 40 ms, a call that meets the start of a freeze takes 185 ms. That is five commits: the release, the last piece, the commit point, the claim in the target, which passes through the log behind the verdict, and the call's own.
But a share is frozen only once, so under 1% of the calls meet that.

*Every* active object of the share paid two more commits at its next call, however much later that came. The edge's hint led to the old host, which logged a claim only to learn the forward. In the new shard, a first read then waited for its claim.

## What we changed

- A host whose map shows the share as leaving or gone asks by a look, which now names the forward. Having edges check each hint against the map would save that hop too, but would add work to every call.
- Once the target has the verdict, the source tells the target's hosts to claim the objects that it stopped, 2,000 a second (`Reclaims`). A host does the same when it hands objects to another.

`GrowthWaitsTest` grows three nodes to twelve, which takes 19 s. It has 1,500 objects that are each called every 4 s, and 40% of the calls are reads. A commit takes 30 ms in two regions and 80 ms in the third. Each row is one seed, in ms above the floor.

| | p99 | p99.9 | Longest |
|---|--:|--:|--:|
| Neither | 164 | 248 | 329 |
| Only the look | 84 | 248 | 331 |
| Only the claims ahead | 85 | 248 | 329 |
| Both | 34 | 248 | 331 |

What remains is the freeze. Moving the shares more slowly would lower the p99 without helping any caller. A shorter freeze needs another protocol, in which the target's last piece is itself the commit point.

Two further changes bound a freeze, and we did not measure them. Trial leases now run out before it begins, where they could add over a second to it. And its last pieces are all sent at once, whatever the window.

## Real processes

`./tenure bench growth` cannot show any of this on four cores. With twelve nodes and the clients on those, 500 calls a second took 366% of a core at rest, and hosts logged that they were starved.
With 100,000 counters the p99 was 2.1 s while the cluster grew and the longest wait 5.8 s, before the claims ahead were built. No answer was wrong.

That run never became level: the founders ended 33% above the mean. A region had only 8 MB, and the planner counts each shard's own empty shares as 1 MiB, for the names that will come.

A second run had both changes, 180,000 counters with names of 250 bytes, and 250 calls a second, while the machine's load average was over 100. The nine nodes took 50 s to start, and the stores were level after 156 s: within 17% in bytes, 15% in calls, and 18% by a sample of the objects.
Three shards were left 75 s after the drains, a home followed its caller after 14 s, and no answer was wrong. But starved hosts lost tenancies, and the p99 was 7.5 s and the longest wait 14.5 s.
