# A slow leader hands over

## The problem

A leader was replaced only if it fell silent for a second, or was stuck in one task for two. A store with an eighth of a core does neither. Its shard fell from 4,000 writes a second to 100, and writes waited over 27 s, where a frozen store cost 2 s.

## The options

| Signal | Why not, or why |
|---|---|
| The leader's backlog | An overloaded leader has one too, and its heir would get the same load. And the backlog is mostly at the hosts, which send only so much at a time: the slow leader's own commits took 300 to 500 ms |
| How busy the followers are | They do not serve reads or check batches, so under a flood of those they always look idle, and the lead would go round |
| The kernel's count of waits for a core, as hosts use | It does not show a process that is stopped again and again, or a slow disk |
| **The time of an errand** | Chosen. It is the same small work on every replica, whatever the load, and passes all that a commit passes |

Both are demanded: the leader's work is late, and its errands are far slower than a peer's. So a leader that is slow but copes stays, and so does one that is quick but overloaded.

## What failed

The figures are the longest wait in `checks/defects/stress/slow-store-keeps-the-lead`, from single runs on three busy cores. There the slow store shares its core with the others, and gets well under an eighth.

| Attempt | Longest wait | What was wrong |
|---|--:|---|
| Errands begin once commits take 400 ms | 6 s; 3.5 s | Commits reached that only now and then, so it took 3.6 s to notice |
| The same from 200 ms | 10 s | The node's loop ran once in 1.4 s. Every answer was stale by the next tick, and the hand-over timed out before the leader had read its heir's acknowledgement. Another group meanwhile went back to the slow node |
| Late ticks count, the leader decides as an answer comes, the word to stand travels behind the last entries, and probation is the node's | 5.2 s | Asking the peers still took the slow node 1.3 s |
| A busy leader asks all the time | 3.5 s | It also moved leads that should have stayed: see below |
| The difference must last | 3.6 s | |

Comparing medians moved the lead when all three machines were equally slow, by chance and because the leader meets a load first. So a peer reports its worst errand.

That form, which judged by one moment after a second of lateness, still moved leads for no good reason: dozens of times in one run of the suite on a crowded machine, mostly the map's just after a cold start, and three terms began in a run of `peak` on five nearly full cores. So the difference must now last, and the wait for the machine counts for at most 50 ms, since work that only a leader has can fill that loop.

A first form of probation ended once the node was four times quicker than at its worst. A throttled follower passes that, so it is now held to its heir's time.

On many machines with stolen cores, a leader whose errands took 56 ms handed over to a replica 150 ms away, whose took 12, because the near one was slow too. That cost more than the slowness. So a farther heir must now save more than its further distance.
The nearest is not held to its distance, since a leader whose errands take 90 ms may already serve only a small part of its load.

## The cost

A busy group runs about five errands a second on each replica, and its leader probes each peer four times a second. A quiet group does neither.

The heir may now stand with entries that it has not synced. That is safe: a leader counts its own copy only once it is synced, and an heir that crashes leads nothing.
On a link that holds over a second of entries, the word to stand can arrive after the leader has given the hand-over up. That costs an election, where it used to cost only the second.
