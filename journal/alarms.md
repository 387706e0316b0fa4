# Alarms

## The problem

An object could not wake itself. Alarms have to be set within a turn's transaction, wake a dormant object, survive failover, take
effect exactly once, and leave other traffic alone when 100,000 fall due together.

## Where they are kept

All of an object's alarms lie under one key of its own state. So commit, rollback and fencing needed no new code, and a few alarms
travel inside the lease, which lets a dormant object ring without a load. The price is that each change rewrites them all, hence the
limit of 1,000. A key for each alarm would lift that limit, and cost a load at every wake-up.

The shard watches for writes of that key, and keeps an index of objects by their next time, in the same log entry.

Exactly once follows from the turn that runs the hook also removing the alarm. Everything else may lose or repeat a wake-up freely,
which is why we did not model it: it adds no rule on which safety rests.

## Who notices that one is due

We weighed these, and built only the last.

| | For | Against |
|---|---|---|
| A timer on the owner | no delay | It covers only active objects, so it would be a second mechanism |
| Hosts poll their shards | hosts set the pace | A standby has no tenancy and would not ask, so a lost region's alarms would wait for a caller. Polling costs packets while nothing is due |
| The leader calls through an edge | reuses routing and retries | Alarms would depend on edges, and compete in their queues with clients |
| **The leader tells a host** | nothing is sent while nothing is due; one window bounds the load | up to 0.1 s of delay, and the store has to choose a host |

The leader chooses as an edge would, among the hosts that have a tenancy. If none has, it tries the standbys in turn. It never reads
who holds the lease: a wrong choice ends in the usual redirect.

**Two clocks must agree that an alarm is due.** At first the owner chose by its own clock alone. Then an owner whose clock was a day ahead,
once woken for one alarm, would ring all of that day's, and put a failed one off by a day. It now uses the earlier of its own time and the leader's.

**No alarm may stay at the front of the index**, or 256 of them would fill the window for ever. So a quarantined object, or one whose type
this jar lacks, has its alarm postponed by a commit, like any other failure.

## 100,000 at once

Three nodes on one busy machine, 30, 80 and 150 ms apart. 100,000 dormant objects each had an alarm for the same millisecond, while
a client wrote to other counters 200 times a second. One run.

| | Writes | Median | p99 | Worst | Errors |
|---|---|---|---|---|---|
| Before | 1,930 | 33 ms | 39 ms | 69 ms | 0 |
| While they rang, for 25 s | 4,690 | 35 ms | 58 ms | 160 ms | 0 |
| After | 1,527 | 34 ms | 41 ms | 47 ms | 0 |

Exactly 100,000 turns ran. We did not try other sizes of window.

## A window that grows

With that fixed window, a million alarms made an unrelated one 95 to 230 s late, on idle cores. A larger fixed window would have put up to that many wake-ups
ahead of every call. So `BackgroundWindow` doubles while the mean wait of a round stays near that of its fastest round, and shrinks when it does not. Single waits were no use for
an outbox, whose receivers lie at different distances, and the same class serves both.

A faster drain alone still leaves a later alarm behind a million others for half a minute. So during a backlog, a further search takes what has fallen due since the last tick, and the two lines take turns.
With 100,000 alarms on three full cores, that made the bystanders' alarms 0.5 to 1.1 s late (one run).

In the simulation the window at first stayed small, and rightly: one message in a hundred holds up its link for up to 200 ms, which at thousands of messages looks just like a queue. The test of the rate turns that off.

These are three runs each of 1dec419f and 69dfb53f, in turn, on 16 cores of a quiet machine with round trips of 30, 80 and 150 ms. The second also has standing heirs, which halve a wake-up's round trips, so they alone would give about twice the old rate.

| 150,000 alarms at once | Before | After |
|---|---|---|
| Alarms a second, in the shard that is 80 ms from its peer | 1,369; 1,372; 1,380 | 21,277; 20,670; 20,317 |
| A later alarm there is late by, s | 34.5; 34.4; 34.2 | 0.35; 0.22; 0.07 |
| Other objects' writes in ten seconds of it: p99, ms | 97; 89; 89 | **283; 213; 192** |

The old figures in the last row are from the storm's second ten seconds, and the new ones hold all of it. So calls do pay, for two or three seconds. Wake-ups share the host's queue with them, and the window doubles before it sees the delay.

We guessed that an outbox had a second limit, since it reads 64 items in a turn and starts the turn again for each new receiver's position. Commit c687ae34 read 512 with one `getAll`.
That made a fan-out to 100,000 new receivers take 70 to 74 s instead of 35 to 36 (three runs each). Probably it is because `getAll` learns of each absent key by itself, whereas a plain miss learns of a whole empty range. It is reverted.
Without it (63601ed3), the fan-out takes 11.8, 10.4 and 10.3 s, beside 35.8, 36.8 and 35.8 for 0af4bc01. That just misses the 10 s that were wanted. Other objects' p99 stays within 5 ms of its level at rest.

## Loads set the pace of a fan-out

On five cores, four fan-outs in a row to the same 100,000 receivers took 17.2, 16.4, 5.9 and 7.1 s. The sender made about 100 to 350 loads a second in the first two, and none in the third. They follow one another,
and each cost the store about 4 ms, because a scan copies the object's rows that are still in the write buffer.

| Option | First fan-out, s | Second |
|---|--:|--:|
| **A load has one turn's 64 items, or 32 positions** | 12.2 and 17.2 | 16.4 |
| Read items by their keys if those are in memory | 13.4 | not run |
| During a backlog, a load has up to 512 rows (3a7f5735) | 11.7 | 9.8 |

The second option was a wrong guess, and was not committed. We thought that the cache had the items and lacked only the gaps between them. But it drops what 16 turns have not used, and the loads stayed.

The third keeps turns at 64 items. In its test (90344f84), 3,200 messages from a cold sender need 11 loads instead of 104. A sender whose receivers are scattered among millions of others would read more rows for each miss, which we did not measure.
The times are single runs on a busy machine, so they do not prove a gain, and the first fan-out still missed 10 s. So it is reverted until three runs on a quiet machine show a gain. The tests of messages and effects passed with it, and the planted bugs were not run to their end.

## Tests

`AlarmTest` sets, resets, clears and fails alarms under the simulation's faults, and demands that each rings once. It also loses a
home region while nobody calls. In `torture`, timers set an alarm with each addition, and the sum of those that rang must come out right.
