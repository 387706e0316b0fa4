# The loads beside `peak`

## The problem

`peak` is one load on one layout. These targets are for others: twice etcd's writes with 1,024 clients, half of 02eea3b8's CPU with the roles apart at a sixth of the load, and 1.3 times its rate in TypeScript, SQL and Yjs.
We profiled each, and tried what the profiles suggested. **Only [a fault in TypeScript's batches](typescript.md#batches) was worth changing.** The switches below were drawn anew about every second within one warm cluster, with code that was not kept.

## Beside etcd

With 1,024 clients on four cores, the kernel's `send` takes 27% of the CPU, and the node's log 7%. No method of ours has 1%. A cluster reaches its rate 30 s after a cold start.

These are three rounds in turn on a machine of their own, with the clients of `bench/peers`. Other tenants disturbed the second round of both, and the first of Tenure.

| Writes a second | 1,024 clients | 16 clients |
|---|---|---|
| etcd through gRPC | 38,781; 24,219; 32,171 | 5,782; 3,979; 6,148 |
| **Tenure as it is** | 71,872; 54,895; 92,048 | 10,522; 8,642; 12,406 |
| &emsp;times etcd's | 1.85; 2.27; 2.86 | 1.82; 2.17; 2.02 |
| At most two entries on their way, instead of sixteen | 78,887; 52,492; 96,429 | 8,790; 7,201; 12,123 |
| At most one | 73,293; 57,063; 89,000 | 8,407; 6,141; 10,926 |
| Lanes poll every 2 ms | 75,586; 54,659; 100,169 | |

So the target of 2 is met in two rounds of three. The undisturbed round of Tenure is 2.4 times etcd's best.

- **A wrong guess: that entries are too many.** On a busy machine a limit of two had seemed to save a seventh. Here it gains 3% with 1,024 clients, and loses 12% with 16.
- **Slower polls gain about 5%.** A lane cannot see that its clients mostly wait in its sockets, so it would have to poll slowly whenever the cores are full. That would also add to the waits of `peak` on few cores, and was not built.

## The roles apart

At a sixth of `peak`, a host takes about 55 µs for a request, nearly three times what it takes at the full rate. Sleeping and waking are only a tenth of that in each role. The rest is the usual code, spread as usual, in turns of a few calls that begin on cold caches.
So only longer waits make it cheaper. These are the medians of six windows each, with nine nodes and the generator on six cores, and without the compilers, the collector and the tables' threads.

| | Cores | Edges; hosts; stores | Context switches a second |
|---|--:|---|--:|
| **As it is** | 2.95 | 1.09; 0.91; 0.95 | 19,900 |
| Hosts poll their links every 1 ms | 2.86 | 1.04; 0.88; 0.94 | 19,100 |
| Stores too | 2.71 | 0.99; 0.83; 0.89 | 18,400 |
| And timers wait for those polls | 2.68 | 1.06; 0.79; 0.84 | 15,700 |
| And further threads are called later | 2.60 | 0.98; 0.77; 0.85 | 14,300 |
| All of that every 0.5 ms | 2.81 | 1.02; 0.90; 0.88 | 18,600 |
| All of that every 2 ms, and the lanes too | 2.41 | 0.94; 0.72; 0.75 | 10,500 |

**The target stays missed.** It needs a fifth less than the 0.64 that [was last measured](store-costs.md#at-a-sixth-of-the-load-and-beside-etcd). A beat of 1 ms saves a tenth, and a write meets it on four more hops, so it would wait an estimated 2 ms longer. A beat of 2 ms saves 18%, for twice that.
We did not time those waits. We kept the short ones, because the cores that would be saved are idle at this load. Busy links already keep a beat of up to twice the round trip to their nearest peer, which is next to nothing on one machine.

## TypeScript, SQL and Yjs

These are three rounds in turn of `bench/kinds`, on the same machine, before the change to TypeScript's batches. The three kinds ran at the same time, each on four cores, and shared the disk. Other tenants disturbed the second round of both, and the first of the new code.

| A second | 02eea3b8 | The new data path | Ratio |
|---|---|---|---|
| Writes in TypeScript | 27,155; 22,948; 32,254 | 27,854; 30,711; 44,463 | 1.03; 1.34; 1.38 |
| SQL inserts | 10,644; 11,021; 12,497 | 14,087; 14,720; 22,799 | 1.32; 1.34; 1.82 |
| Yjs edits | 10,333; 20,147; 11,740 | 12,815; 16,734; 41,141 | 1.24; 0.83; 3.50 |

Yjs's rate swings in both versions, between 3,000 and 16,000 within one run on three cores. A slow stretch that we profiled had a merge of tables in it, but we did not show that merges are the cause. So 8 s are too short to say anything about Yjs.

SQLite and its pages are under a quarter of an insert's CPU. Reading pages again is a quarter of that, so a connection for each object could save 6% at most.

## What was only profiled

- **TLS and tokens.** BoringSSL and the code around it take about 8% of a node at a twelfth of `peak`, and tokens and their keys 1%. So that ratio can fall only with the cost of the common path.
- **An atomic call** costs about four writes, and has four commits. Nothing else stands out. Saving one of them [ran into an open bug](bugs/call-between-busy-objects-times-out.md).
- **A value of 256 kB** is flat too. On busy cores a fifth of its CPU went to writing the replicas' logs, and 6% to the fingerprint of its key.
