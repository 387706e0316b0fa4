# Nodes that leave

Until now SIGTERM was a crash: objects waited for a tenancy to run out, groups for an election, and clients lost their connections in mid-call.
The aim was that a rolling restart of every node fails no keyed request, and delays none by more than 2 s.

## How it was measured

`bench/rolling-restart` beside `./tenure bench peak`, scaled to 4,000 requests/s, 20,000 active objects and 1,400 sockets. The next node is stopped
the moment the last is ready. Waits count from the scheduled send, reconnections and retries included. The machine had 32 cores and a load of
30 to 60 from other work, and the generator itself ran up to 0.8 s late, so the figures are high and noisy. No request failed in any run, and no answer was wrong.

The longest wait of any request, in ms, one figure a run:

| | Every role in one process, 30/80/150 ms | The same, no distance | Nine processes, 30/80/150 ms |
|---|---|---|---|
| SIGKILL, which is what SIGTERM was | 3,998 | 3,232 | |
| First hand-over | 3,133 | | |
| The generator holds a socket's calls while it reconnects | 1,819 | 918 | 1,258 |
| Ready only once the log is applied | 1,951, 1,745, 1,481 | 1,864, 1,634, 1,300 | 1,021, 1,304, 1,319 |
| A starting host answers no ping | **1,197, 1,192, 924** | **493, 450, 746** | **1,318, 1,327, 1,691** |

## The way down

**Hosts.** Every reply of a stopping host says so, and a lane that has heard it passes the host over. So no map is needed, and no list of edges.
A lane that heard nothing loses half a second when the link drops. The host then asks the shard to end its tenancy. That is the same log entry
as when one runs out, so the log's format has not changed. The host runs its own clock down first: a turn that is queued on another thread checks only that.

Should it release objects a few at a time, or drop them all with the tenancy? We expected a storm from the second (71567c4). Side by side, restarting only
the hosts, at 15,000 requests/s and 75,000 active objects:

| | Write p99, ms | p99.9 | Longest | Time to hand over |
|---|---|---|---|---|
| 10,000 a second for each tenancy | 492, 439 | 748, 641 | 1,094, 968 | 1.5 s |
| All at once | 479, 470 | 677, 685 | 956, 1,059 | 0.3 to 0.7 s |

No storm: an object is claimed only when it is called, and what makes a failover's storm is the 2.5 s of backlog. We kept the releases, because they interrupt
no running call and spread the rooms' resubscribing. After 3 s the rest goes at once.

**Stores** hand over after the host has, so that no call waits for both. A stopping replica says that it is unfit to lead, or its heir would hand back.

**Edges.** Closing an idle connection races with the client's next request, and `Connection: close` does not. So connections get half a second to ask
once more. A socket's calls are ignored from some moment on, and it is closed when the earlier ones are answered. So whatever is unanswered at 1012 was never taken.

Half of the first run's 3.1 s was the generator's. It waited up to 0.5 s to reconnect, and meanwhile backed each call off, doubling.

## The way up

We had thought that the way down was the hard part. The longest waits were just after a node had started.

- **Ready too soon.** A replica was ready once it could vote, while it was still applying its log. The next node then found it unfit, and handed its groups
  to the region 150 ms away, from where they moved again. Now `/readyz` waits for the log. The logs showed the detour; the longest wait did not improve.
- **Chosen too soon.** A host answered pings as soon as its port was open. Edges sent it every new claim while it was still loading classes and looking for leaders.
  Now it is silent until it has its tenancies, or for 4 s. Side by side, with no distance: 1,119, 795 and 1,623 ms before, and the last row above after.
- The restart gate and the check for twins cost nothing here. Both peers are up, and the old process's connections are closed.

## Five times the load

At 20,000 requests/s and 7,300 sockets the longest wait was 5.1, 8.5, 7.4, 7.7 and 7.6 s. We blamed the generator's connections, then the cold JVM, then too few threads.
More connections and more threads changed nothing, and with 20 s between nodes it was still 4.5 s. A profile then showed the receiving edge's loops three quarters
idle, while `ss` showed its accept queue full at 4,096. **An edge accepted one connection in each pass of its loop**, and a busy loop naps between passes. We had set 512, but with
epoll Netty also stops when a read returns other than it attempted, and for a listener that is the new descriptor's number. The clients of a crashed edge had the same wait.

With that mended: 1,040 ms. Two more runs met a machine load near 100, with the generator itself 400 to 640 ms late at p99: 5,177 ms, and 1,867 ms
in one that ended before the last node was back.
The table above is from before this.

Then on a quiet machine, at `ec2bb6d`, with the servers on 24 cores and the generator on the other 8. These are all the runs that we made. Each had 100,000 active objects
and 7,300 sockets, at 30/80/150 ms, and lasted until after the last node was back. No request failed, no answer was wrong, and no tenancy was lost.

```sh
./tenure bench peak --cluster D --scale 0.2 --set objects.named=100000 --set objects.filled=20000 --set share.dormant=0 \
  --set connections=12000 --warm-up 8s --duration 42s    # 72s for twelve processes; 40s and 80s in the first runs
bench/rolling-restart D                                  # two seconds into the measured time
```

| One figure a run | Three processes with every role | Twelve: `--hosts 2` |
|---|---|---|
| **Longest wait of any request, ms** | **1,167, 1,213, 1,109** | **1,197, 1,285, 1,242** |
| Warm write, p99 | 470, 461, 459 | 330, 339, 337 |
| &emsp;p99.9 | 776, 743, 711 | 609, 627, 619 |
| Retries | 1,082, 1,007, 1,046 | 341, 318, 342 |
| Seconds to restart all | 31, 26, 24 | 60, 56, 54 |
| The generator's worst lateness, ms | 36, 19, 17 | 29, 29, 24 |

So the 2 s hold at this rate, and we changed nothing. We take the 5.2 s to have been the busy machine's. A simulation used a core or two beside three of these runs. We have not measured a restart at the full peak.

## What is left

An unkeyed read on a socket can still get `unavailable` when its object moves, if a later write of that socket was already on its way. That is as in a failover.

## Removing

A removed node must stay out although its entry goes, since every node holds the map. We could have told by its disk: a saved map that lists it, when the present one
does not. But an empty or very old disk would pass, and a reused id would let the old disk back in later. So the coordinator keeps removed ids in rows of its own.

At first we meant to ask only that the other two replicas be alive. That is not enough: one of them may have restarted, and be waiting at the gate for exactly the node
that is to go. Removing it would leave `vouch` as the only way on. So the group must have a leader too, after the node has been silent for longer than a leader lasts without a quorum.

## Tests

The simulation stops hosts amid its other faults, in 750 seeds: 3,370 hand-overs finished and 153 were cut off at the limit, when it was written.
Three torture runs, one in each layout, had 5 rolling restarts, 3 joins and 8 drains, and broke no promise. Edges' and stores' hand-over is not simulated.
