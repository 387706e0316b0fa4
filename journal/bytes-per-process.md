# Bounding bytes for each process

## The problem

Two clients could end a node without any fault. Three thousand sockets that each read one board of 1 MB ran their edge out of memory. One socket that repeated
a key whose result was 15 MB, a thousand times, ran a store or a host out of memory, or stalled the whole shard.

Both had the same cause. Our limits counted calls and their arguments, mostly for each thread or each shard. But a request of 50 bytes can bring an answer of
16 MiB, and a process has many threads and shards. So we went through every place where bytes wait, and asked what bounds them for the process.

| Where | What was wrong | Now |
|---|---|---|
| An answer for a socket | Each reader of a shared read got its own copy, which was counted only if the socket was already unwritable. That cannot be so before the first flush | A value above 16 KiB is copied once, whoever sends it, and is counted before it is copied |
| An answer over HTTP | It was counted after the copy, and the only remedy was to close the connection | The same buffers. With no room, the client gets `overloaded` |
| Large events and views | They were shared, but not counted at all, and freed only by the collector | The same buffers. With no room, the socket is closed with 1013 |
| Fetches of missed events | Each room fetched a page of 1 MiB at once | A fetch first takes room for its answer. It asks for 32 KiB, and for a whole page only if that was too little |
| Lookups of keys | Every waiting call asked at once, and kept its answer until its turn | The lease records the object's largest result, and a lookup takes that much room |
| Repeats | They were sent whatever the state of the link, on the assumption that storage paces all keyed calls | Like reads, they are refused while the link is backed up |
| Turns with large output | The check for room came when a turn was scheduled, so a thousand objects could pass it together | It is repeated just before the code runs. Objects that expect little output are woken first |
| A store's answers | Nothing bounded them but the link, which was then reset | It declines a large answer while the link is backed up, and the asker comes back |
| Mailboxes, a host's calls, the output gates | Each had a limit, and nothing bounded their sum | They draw on budgets of the process |

All of these but the links use one class, `Limiter`. It keeps the last quarter of each limit for small items, so that a crowd of large calls does not shut out ordinary ones.

## Options

- **Refuse the crowd, or share its answer.** Counting each copy would have been enough to survive, and would have refused all but about a hundred of the 3,000 readers.
  But a room whose members all load one snapshot is ordinary use, so we share.
- **Finding out how large a key's result is.** Asking storage for "at most so much" would still make the shard read 15 MB to say no. Keeping large results in rows of
  their own would change the stored format. A number in the lease costs nothing for objects whose results are tiny. It never falls, so an object that once kept
  15 MB has its keys looked up a few at a time from then on.
- **Looking up only the first call's key** whenever results are large was simpler. It would have cost every call a round trip to the shard for an object with results of 2 KB
  and opaque keys, which is common. So later calls are still looked up ahead, within a limit of their own.

## What we measured

Three nodes with every role and 1 GiB of heap each, one run each, on a shared machine. The crowd never reads its answers. Meanwhile another object in the same shard is written
ten times a second for 20 s, and the table gives its longest wait.

| The crowd | Before (`0476bc1`) | After |
|---|---|---|
| 3,000 connections read one board of 1 MB, six times each | 0.2 s, and 2,933 were closed | 0.2 s, and none was closed |
| 3,000 connections read 300 such boards | 1.9 s | 1.1 s |
| 1,500 sockets read them 19 times each, half of the reads under keys | 2.7 s | 1.6 s |
| 3,000 sockets resume from the start of 200 rooms of 4 MB | 0.3 s | 0.2 s |
| 1,000 connections repeat 40 keys with results of 15 MB | a node ran out of memory | 1.3 s |
| 300 objects each return 15 MB from a write | a node ran out of memory | 2.0 s |
| 2,000 bodies of 1 MB at once | 3.5 s | 1.4 s |

## How it got past the tests

`SmallHeapTest` had slow readers only over HTTP, where the write is flushed at once and so was counted. No test repeated a key with a large result. The simulation's
results are a few bytes long, and it has no HTTP and no links. The unit test of the budgets filled each one through its own interface, which shows that a budget holds, and not that
every buffer is in one. `SmallHeapTest` now has both crowds, and `LargeOutputTest`, `HoldingsTest` and `LaneTest` have the single rules.

## What is left

- A write's large result is always sent, since the call has been applied. Storage paces such writes. If an edge is slower still, its link is reset at 128 MiB.
- Leases written by older versions do not know their largest result. Until those keys expire, only the store's refusal bounds their lookups.
- Each link may hold one frame that is half read, which is in no budget of the process. The groups' inboxes [now are](bugs/inboxes-are-in-no-budget.md).
- Turns that run aside at the same moment can each allocate a result before any is counted.
