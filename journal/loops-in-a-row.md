# A host's loops take their turns in a row

## The problem

With [shared threads](sharing-threads.md) a request of `peak` took 85 to 91 µs, and the target was 80. The profile was flat. Of 88 µs, 34 were the kernel's, and 20 of those went into writing to clients.
In our own code the largest stages were the turn with 8.5, reading and routing calls with 6.5, the host's intake with 4.7 and applying entries with 4.2. So we looked at the scheduling once more.

## What was tried

Switches were drawn anew every second during a run at the full rate, and fitted by least squares. The figures are for the serving threads. A star marks a run on a busy machine, whose standard error is 1.2 to 1.8 µs; the others' is about 0.9.
The switches are in 7577bdac6 and 45dac249f.

| Switch | CPU, µs | Write p50, ms | |
|---|--:|--:|---|
| **The host's loops go in a row, on one thread at a time** | −2.2\*; −6.6\* | +0.4 | Kept |
| **Help is called after 1 ms, not 0.6** | −2.6; −1.4; −1.3; −2.3; −0.5; 0; −2.8\*; −3.7\*; −2.0\*; −3.1\* | +0.25 | Kept |
| Batches every 1 ms, not 2 | +3.2; +1.1; +3.8; +2.6; +1.4; +1.9 | −0.5 | Not kept. It takes 0.9 ms off the p99 |
| Help only while more loops wait than threads are awake | −0.3 on average | −0.1 | Too little |
| A thread takes a loop of the same kind next, but others still may too | −0.4\* | 0 | |
| What a row sends waits for the row's end | +0.1\* | +0.6 | |
| A lane's answers wait for its next poll, if that is near | +2.2\* | +0.6 | |
| A host's loop rests 0.6 ms between turns; a machine 0.4 ms | +0.7\*; +0.8\* | +0.3; +0.6 | |
| A thread spins for 60 µs before it sleeps | +2.6\* | +0.1 | |
| A third thread leaves as soon as nothing is late | −0.4 on average | +0.5 | |

The numbers of loops were tried in whole runs, one each on a machine of its own, with the switches above drawn at random.

| Lanes; host's loops | CPU for a request, µs | Write p99 above the floor, ms |
|---|--:|--:|
| 4; 3, the default for eight cores | 84.7 | 11.9 |
| 3; 2 | 80.1 | 12.5 |
| 3; 2, with the compiler's usual inlining | 81.7 | 12.9 |
| 2; 2 | 78.2 | 18.9 |
| 4; 1 | 75.2 | 13.3 |

Three further runs were too disturbed to count.

**A wrong guess: that the number of turns is the cost.** Making loops rest gave fewer and larger turns, and saved nothing. What costs is how many threads work at once. We suspect that data then moves between caches that are far apart, but these machines have no counters to show it.

## The choice

One loop for the host is cheapest, but then an application whose methods are dear would get one core of eight. So the loops stay, and form a `Team`: while their turns are brief, one thread runs them one after the other.
A member whose last turn took over 0.5 ms, or that has waited 1 ms, gets a turn by itself. So a team falls apart under load, and a method that blocks holds up the others no longer than before.

The two kept changes trade about 0.6 ms for 5 µs. Batches every millisecond would buy that time back for half of the gain.

**Whole runs do not show that gain clearly.** Seven took 78 to 96 µs, or 85 on average, against 85 to 91 before. Their p99 was 12.8 to 15.9 ms, against 12.3 to 12.7. A frozen host was back after 4.2 to 5.9 s, against 3.7 and 3.8.
Those runs were on different machines, and other changes came with them. The two designs were not timed in turn, so this choice rests on the switches alone, and may be the wrong one. To undo it, revert c611b0c72.
