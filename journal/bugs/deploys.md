# What a second reader found in deploys

Deploys themselves held on real processes. The load had atomic calls, messages, effects, alarms, SQL migrations and sockets, and the faults were the loss and the freezing of a region's hosts and stores. These defects lay around them.

| Defect | How it was found | Cause |
|---|---|---|
| Under `dev`, calls failed with `NoClassDefFoundError` | A jar whose `Class-Path` names `lib/lib.jar` | Hosts start from a copy of the jar, and the library did not lie beside that |
| `status` exited with 0 while nothing could be served | A restore onto hosts with another key | A node that is not ready was only a warning |
| `dev` advised a call that got 404 | A deploy to Quillroom's cluster, and a restart | The deployment outlives the restart, as it should, but nothing said so |
| New code's message could reach old code, and come back undelivered | Reading. A dozen deploys under load did not hit the moment | Only calls carried their deployment's number |
| After an upgrade, the next host to start needed the registry, though nobody had deployed | Reading | Hosts took the old shards' mark for 0, but none of them logged it |
| A stored constant came back as a copy in the next version | Reading, and then a test with two jars | It was stored under the first of its names in the alphabet, which could be an alias such as `Defaults.PEN` |
| A Yjs turn fetched about 900 blocks of deletions one by one | Counting a turn's reads | It used `get` in a loop. After a failover, each is a round trip to storage |
| One slow compaction quarantined a Yjs room | 1.2 MB of deletions, on overloaded cores without the optimizing compiler | Merging ranges had no stop check, so the turn counted as one that cannot be stopped |
