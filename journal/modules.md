# The server's modules

The server had 141,000 lines in one Maven module. A table in `ArchitectureTest` said which package might use which, and a reader had to find that table first. Now each part is a module under `server/modules`, and a wrong import does not compile.

## Choices

| Question | Chosen | Why not the other way |
|---|---|---|
| Where is the node? | It is `server` itself, with the tests that span modules | Scripts, archives and older checkouts know `server/target/tenure-server.jar` and `server/jvm.options` |
| One jar, or one for each module? | One for each, in `server/target/lib` | Merging them would add a step to every build |
| Four more modules than the design review had | `net` is apart from `base`, `http` from `edge`, `coordinator` from `cluster`, and `code` from `runtime` | The host and the edge's logic would see Netty and RocksDB, and the runtime would need the host |
| SQL and scripts | They are services that the runtime looks up, as Yjs already was | The runtime named their classes, and they are built on it |
| `api.spi` | It stays in `api`, outside the Javadoc | All but one of its classes are reached from `Json` and the other public types, and many of them name `Json` in turn. Applications and the Java client need them in the same artifact |
| Fixtures that several modules use | Each module has a jar of its test classes | A module of fixtures would form a cycle with the modules that it serves |

Two things had assumed one jar. `BrokenClasses` initialises the runtime's classes before a turn can spoil them, and the schedules patch every class that reads a clock. Each now visits several.

## What it costs

These are single runs on four cores of a busy machine.

| | One module | 18 modules, built side by side |
|---|--:|--:|
| `./tenure build` in a fresh checkout | 38 s | 30 to 37 s |

Run module by module in two JVMs, the modules' timed tests took 469 s, although their classes' times add up to 2 × 391 s. One JVM waits for the other at the end of each module. So the stage `timed` runs them all in the node's JVMs, through the profile `pooled`. The modules' other tests have the stage `units`, beside the simulation.

Maven compiles a module again only if one that it uses has changed in the same run. After a build that was cut short, a later module could thus keep an old constant. `./tenure build` therefore compiles everything after such a build.

## The shard's packages

`store.shard` had over 90 files side by side. They are now in 13 packages, which form layers: rows, then leases, keys and state, then the ledger, then the leader's duties. The price is that over 500 declarations became public, among them some 30 fields. Only backups and the node can see the module.

`HomeAudit` is in `store.shard.legacy`, and not in the module `legacy`, because it works on a live shard's moves and they ask it in turn.

`TurnRunner`, `CallingTurn`, `Turn` and `Socket` are not split. Each still has 650 to 830 lines.
