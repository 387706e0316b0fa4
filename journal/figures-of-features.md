# Figures of single features

These runs were made when each feature was built, mostly on a few shared cores. The manual says only what follows from them.

## Ticks

| Games at 20 Hz, 80 ms from the nearest region | Lateness at the host: median, p99 | Gap between a client's events: p1 to p99 |
|---|---|---|
| 1 | 1.3 ms, 4.1 ms | 42 to 57 ms |
| 100 | 2.2 ms, 7.8 ms | 37 to 66 ms |

These are the medians of three runs of `bench/ticks/run.mjs`, with a warm `./tenure dev --rtt 80,80,150` and the client together on three cores. Those cores did not keep up with 1,000 games.

## TypeScript

| Counters with 5,000 names | Writes a second | CPU for each, µs | Writes that failed |
|---|--:|--:|--:|
| TypeScript | 39,391; 29,021; 44,740 | 97; 126; 85 | 1,334; 564; 0 |
| Java | 41,432; 66,592; 63,510 | 93; 57; 56 | 0 |
| workerd, which keeps one copy | 4,149; 3,826; 3,890 | 471; 498; 492 | 0 |

Those are three runs of each in turn, on four cores of a quiet machine, by `bench/peers/run --systems tenure-typescript,tenure,workerd`. The load saturates the cores. Failures include those of the warm-up, and the client does not retry them. An idle counter takes 1.6 KB, by the heap's growth over 20,000 of them.

## Raw sockets

These are the servers' CPU for one message, in µs, beside that for a call on a socket that does the same. Each cell has three rounds of `node bench/raw/run.mjs java` or `typescript`, with three nodes and the client on three cores of a busy machine.

| Work | Java: call | Java: raw | TypeScript: call | TypeScript: raw |
|---|--:|--:|--:|--:|
| Echo 40 bytes | 10.0; 6.1; 8.5 | 11.5; 7.3; 8.5 | 22; 28; 27 | 25; 30; 27 |
| Save and echo 40 bytes | 47; 31; 29 | 46; 33; 31 | 63; 69; 71 | 79; 68; 52 |
| Echo 30 kB | 187; 185; 171 | 115; 106; 106 | 455; 446; 425 | 251; 220; 200 |
| Save and echo 30 kB | 1,079; 1,049; 857 | 626; 502; 518 | 3,571; 2,481; 2,194 | 2,211; 1,367; 1,123 |
| Save 40 bytes, and tell eight sockets | 37; 41; 47 | 37; 40; 41 | 93; 87; 76 | 313; 281; 179 |
| Save and echo 40 bytes, after `onClientCall` | 29; 32; 32 | | 116; 107; 70 | |
| The same with [a kept instance](../docs/instances.md), and no hook | 79; 66; 73 | 46; 69; 81 | 258; 321; 245 | 250; 285; 204 |
| The same, answered from a timer | | 64; 103; 125 | | 562; 583; 496 |

The call tells its eight sockets by `emit`. In TypeScript, `openSockets()` and `attachmentOf` each [cost a trip](../docs/typescript.md#speed) to the host, as a read of a map does, and such a turn shares no trip with others. That is why that raw message costs three times as much.

## SQL

Each figure below is from one run. Three nodes and the client shared three cores of a busy machine, with no distance between regions, and every answer was checked. [The journal](sql.md#figures) has the methods.

| | Measured |
|---|---|
| The commit of an indexed insert, without its idempotency record | 440 bytes in a table of 60 rows, and 1,470 in one of 200,000 |
| The first point query of a dormant database of 1 GB | 18 to 50 ms |
| Heap for an idle object with 1, 10 or 30 rows | 2.5, 6.2 or 9.6 KB |
| A migration that indexes 1 GB | 17 s |

## Deploys

A deploy of Quillroom to 110,000 active objects took 7.9 s, from the start of the command to its exit. Of 3,000 writes a second none failed, and the longest waited 374 ms; in the 8 s before, it was 133 ms.
The command's own JVM and the wait for one tenancy, 1.5 s by default, are part of that time. A host that does not answer adds 3 s.

That is one run, with the three nodes, the generator and the command sharing three cores:

```sh
./tenure dev --data DIR --rtt 30,80,150 --jvm-option=-Xmx3g --node-option=--idle-release=30m
./tenure bench counters --cluster DIR --rate 3000 --set objects.named=110000 --set objects.active=110000 --set objects.filled=0
./tenure deploy changed-quillroom.jar    # while that measures
```

## The runbook's rehearsal

[`deploy/rehearse`](../deploy/rehearse) runs the runbook's commands from the release archive, while a client writes and checks every answer.
Each machine is a container that boots Debian with systemd, and has its own address and its own ext4 disk. It also fills a disk, deploys a jar that cannot be loaded, and restarts a machine.
It differs from a real cluster in that the machines share one kernel, and no distance lies between them. The service's `ExecStop` has been tested only by itself, and not under systemd.

## The containers' rehearsals

- [`deploy/rehearse-containers`](../deploy/rehearse-containers) runs the containers page's commands with Podman in place of Docker. Its base image is a stand-in of the same name, made of Debian and a Temurin 25 runtime without the JDK's tools. The two lines that take Node from `node:22-slim` have not been run.
- It starts the first StatefulSet's three pods under Podman, with the manifest's arguments, variables, user, read-only root, dropped capabilities, secrets and readiness probe. It then restarts them in turn at new addresses, replaces a disk and renews the certificates, and checks a counter after each step.
- [`deploy/rehearse-kubernetes`](../deploy/rehearse-kubernetes) applies the manifest to the API server and the controllers of Kubernetes 1.34, and runs each pod's node as a local process. It founds the cluster, rolls out a change while a pod is down, and checks that the clients' Service keeps its edges while a shard is stuck.

So scheduling across zones, volume claims, the Services' routing and the cluster's DNS are untested.
