# A cluster of d105f5d5 can be upgraded, and its backups restored

The fixes after d105f5d5 added fields to messages, log entries and stored rows. Each was meant to work beside the old build, but the two had never run together.

## The check

`checks/upgrade.js` takes the path of a built older checkout. It starts three nodes of that build, each with every role and with frequent checkpoints. The jar is compiled against the old build, and is kept throughout.

Three clients place about five orders a second through all nodes, under UUIDv7 and opaque keys. Each order stores a record, sends a message, starts an effect and sets an alarm, and each of the last three is counted by another object.
When the upgrade begins, 12 alarms, 12 effects and most of 100 messages are waiting.

Afterwards every order is repeated under its key, and must get its first result. Every record must be unchanged, and every message, effect and alarm must have been counted exactly once.

## Results

Nothing broke. These are the last runs, on two shared cores.

| Way | Orders | Slowest order |
|---|---|---|
| one node at a time, with certificates | 213 | 3.2 s |
| one node at a time, each with an empty disk | 211 | 3.2 s |
| all killed under load, and started on this build | 27 | 12.9 s, with the start of the JVMs |
| a backup by d105f5d5, restored by this build | 24 | |

A client of the check tries a stopped node for 3 s before it turns to the next, which explains the first two waits. Earlier runs also passed for the first way without certificates, and for the second with them.

## What was not tried

Separate roles, sockets and Yjs documents, tokens, moves, heavy load, faults while both builds run, and going back to the old build.
[The operator's guide](../docs/upgrading.md#from-d105f5d5-or-earlier) lists the limits of a mixed cluster. Those come from the journal's entries for each fix, and not from this check.
