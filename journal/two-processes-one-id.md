# Two processes with one id

A folder's lock stops a second process on the same disk. Nothing stopped one on another: a mistyped `--id`, or a cloned machine.

## What could break

This is from reading the code. We did not make it lose a write.

**Hosts and edges: no promise.** Leases belong to tenancies, which each process opens for itself, and questions and calls are numbered from
a random start. So twins are two hosts whose answers go astray, and that only costs time.

**Stores and coordinators: P0 to P4.** A node took frames from every connection that named the id. With replicas A, B and the twins X and X',
A and X commit a write, and then B and X' elect a leader without it. The restart gate does not help. It guards against what X did
*before* X' started, and X goes on.

But that shows how little is missing. If each peer stops hearing X before it answers a probe from X', then X' is a restart on an old disk.

## Options

| | Why not |
|---|---|
| The coordinator compares reports | it notices a second later, or never if it is down; votes do not pass through it |
| The later start wins, by the wall clock or a count on disk | a clock that was set back, or an old disk, would bar an honest restart |
| The newest hello wins | a hello can lie in a frozen node's backlog while its sender dies and is restarted, and would then end the successor; and a typing mistake would end a healthy store |
| **The one that is connected wins, if it answers** | chosen |

## The rule

`Incumbency` holds it. A hello carries a random number for the process.

1. While one process is connected under an id, another is turned away, and the first is asked for a sign of life that names the rival.
2. If that comes, both were alive at once, and the rival is dismissed. If not, the connection is dropped in about 3 s, and the rival gets in.
3. Before the newcomer's first frame is heeded, its predecessor is dismissed.
4. A dismissed process is never heard again. It is told so whenever it says hello, and exits.

So a process is only dismissed once another was alive after it began, which never happens to an honest restart. That restart can wait up to
3 s, if its predecessor's connection has neither been closed nor timed out.

## What is left

- Dismissals are kept in memory. Suppose that X is cut off while X' replaces it, then B restarts, and X reaches B before X' does and
  never reaches A. B and X are then a quorum again. Closing that needs the dismissals in the Raft log, or a new pass through the gate
  whenever a peer restarts. It has [since been closed](bugs/replaced-store-wakes-and-forks-a-shard.md) in a third way.
- A machine that is cloned *with its memory* has the same random number.
- A twin whose only seed is the original is turned away without being told why.
- A new twin could end both processes. That [now takes a partition](bugs/twin-reaches-a-node-without-a-link.md).
