# One format for a cluster, raised in two steps

## The problem

Protobuf skips the fields that a build does not know. A replica of 0af4bc01 would take a `Commit` with a new field, ignore that field, and differ from its
peers with no sign of it. A host of 0af4bc01 would load an object that has a prepared call, ignore that row, and write over it. `Preface` gave versions to
links, but only for a build as a whole: either the builds could never mix, or they could mix for ever. Atomic calls need both, a rolling upgrade and then no old host.

## The design

A cluster has one number, in its map. The coordinator first makes the map *require* the next format, once every node reports a build that has it. Each node
then marks its data folder and closes its links to older builds. Once every node has reported that map, the next map lets them *use* the format.

| Place | What carries the format | What an older build does |
|---|---|---|
| Links | the oldest version in the preface, and the hello | 0af4bc01 already refuses a preface whose range it does not share |
| Data folder | the number in `identity` | 0af4bc01 already refuses a folder with another line there |
| Logs | field 15 in front of each entry | a later build stops that replica. 0af4bc01 never gets such an entry |
| Backups | the number in the manifest's first line | 0af4bc01 already refuses it. Its `backup` command is refused by the relay |

Reusing these old checks is what lets the scheme stop a release that knows nothing of it.

## What else was considered

- **One step, spread by the hellos.** Whoever hears a higher format adopts it. That is simpler, and safe, but the key of one edge could then cut off every
  old store in the middle of an upgrade, for good. Believing only stores and coordinators makes one step unsafe, since a host's map can be ahead of its shard's
  (`ONE_STEP` in `testing/models/formats.pml`). Closing the link of a host that is ahead would cost tenancies in every upgrade.
- **A command in each shard's log that raises it.** Hosts talk to each other too, so the number has to be the cluster's. The stamp gives a state machine the
  same thing, a point in its log from which it may act differently, with no new command.
- **Refusing an old node's report.** Reports take several ways, so one from before a restart can arrive late, and the refusal would end the upgraded process.
  Such reports only hold up the next step.
- **Not waiting for silent nodes.** A silent store may be old, and may have the only other copy of a write. `status` names what the step waits for.

## What the model found

The first model let a node lose its disk *after* its report had been counted for the second step. If it then hears a store that has not yet seen the first step,
gets data from a host, and is downgraded, all before any map or hello tells it the format, the old build has new data. A report counts for 3 s, so that takes a
restart on a lost disk within those seconds, and a downgrade straight after. That node is refused by all its peers in any case. The model now assumes this away, and says so.

The stamp costs two bytes in an entry. A link compares two numbers for each frame.
