# Only an operator founds a cluster, and names the stores that a vouch gives up

## The problem

Three seeds without a map listened for 3 s, and founded a cluster if no node of an existing one had called. Seeds whose volumes had gone missing therefore served an empty copy of every object whenever the other nodes were slow or down.
`JoiningTest` had that as an expected failure, and [its account](bugs/emptied-coordinators-found-a-second-cluster.md) proves that no timer can fix it: the first start and the start after a loss are the same run. Something from outside has to tell them apart.

## The options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| A flag for the first start | It stays in the manifest, and founds again after the loss |
| An id that the operator chooses beforehand | It would give every node the id from the first day. But a second `init` would found an empty cluster under the same id, which the surviving stores would then obey |
| `--await-restore` founds at start, as it did | A forgotten flag is a flag for the first start |
| A command, and an id that is drawn when it runs | Chosen. It costs a second step, in which the operator hands the id to the nodes |

`restore` and `dev` send the same request as `init`, so they need no separate step, and no node's command line founds anything.

## The protocol

The node that is asked hears every seed, and then orders the three coordinators to start the map's group. Each proposes a first map with its own random id, and Raft takes one. That is why several requests at once need no lock, and why a request that was cut short leaves nothing to clean up.

`testing/models/founding.pml` holds in 2.9 million states. It finds a wrong founding with each of these changes: an order that any process may obey, so that a late one acts on seeds that were emptied since; two answers in place of three; and ignoring a seed's id.
The model treats Raft and the restart gate as one step, and leaves callers out.

**The old founding had a second job.** Coordinators that had all lost their file `map` got it back by "founding", which opened their replicas of the map's group. Without that they would wait for ever, and `init` would refuse, since they know a cluster.
They now reopen the group when a seed has such a replica, but have no first map to propose. `REOPEN_WITH_A_FIRST_MAP` in the model shows why.

## What was deleted, and what stays

The 3 s of listening and the two flags by which seeds held each other back are gone.

A node without `--cluster-id` used to believe its seeds. It now [joins only a cluster whose founding it waited for](bugs/old-node-takes-over-the-new-cluster.md).
A node with the id needs no second opinion. Callers also make `init` refuse, even beside `--await-restore`. Only a restore ignores them, since whoever runs it has said that the old cluster is lost.

## A node without an admin token

A node that checks clients' tokens and has no admin token closes its admin paths to everybody. At first that included `init`, so nobody could found such a cluster, not even `dev`.
Opening that path would let any client found an empty cluster on seeds whose volumes are missing. Opening it to loopback is no better, since a proxy on the same machine calls from there.
So such a node writes a token to its data folder, which opens only `init` and `cluster-id`.

## Vouch

A word used to excuse every replica that had not answered, including a learner or a newcomer of which the operator knew nothing. The node now lists those, and refuses until each is named.
A check in the command alone would not do: a gate learns of further voters from its peers' logs after the word, and would have excused those too. So the gate keeps the names, and excuses nobody else.
