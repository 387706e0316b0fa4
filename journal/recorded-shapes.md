# Recorded shapes

## The problem

A reader saw only a stored value and its own type, and had to guess what had happened in between. A value that lacks one member and has another may have been renamed, or may be sound. Each rule that was tried served one case and misread or refused the other: see [the TypeScript attempts](bugs/typescript-added-member-is-taken-for-a-rename.md). Only the earlier type, or the author, can say which it is.

## Where the earlier types are kept

| Option | Why not |
|---|---|
| Compare with the bundle that a deploy replaces | Nothing rewrites old values. A member that version 2 removes and version 3 adds with another type would pass |
| A file on each host | It needs no cluster, and could refuse a start at once. But a new host, or one without a volume, has nothing to compare with |
| In the signed deployment | A start with `--app` has no key, and makes no deployment |
| **One row of the registry, with every shape ever written** | Chosen. Comparing and recording are one turn with the deploy, and the row goes with backups |

A host's own jars wait behind the fence that deploys use, as a deployment below every mark. So no second gate was needed. The cost is that a cluster without deploys now has a registry, and a host with an empty disk needs it. A note on the host's disk spares a restart that wait.

A refused host stays up and serves no objects. Ending the process would be louder, but it may be a store, and the registry may need it.

## What counts as certain

Adding is certain if there is a default. Removing something that is stored by name is certain, since a reader sees the name and refuses or keeps it. Both together look like a rename. We first let any declared default excuse that, but a renamed member keeps its annotation, so only a default that the lost member did not have counts.

Going back to a recorded shape is allowed if the later ones were certain changes of it, or a rollback could not undo an added member. The readers still check each value, and refuse those that they have no meaning for.

The shards know which objects have outboxes, but not to which methods those lead. So only methods to which some part of the application may send are recorded. Otherwise a cluster could never change a method that only clients call.

## When a shape stops counting

At first a deploy ignored the shapes of a type without objects, and those of messages and effects while no outbox had any. That was one listing, and testers got [three wrong answers](bugs/shapes-are-waived-on-a-sample.md) past it.

| Option | Why not |
|---|---|
| Close the places, list, and then deploy | It takes a second deployment, a command that dies leaves them closed, and a turn that has begun may still commit. It does nothing for backups |
| A host tells the registry of a place's first use | Exact, but a first request, and so a failover, would wait for the registry |
| Stamp each value with its writer's shape | It would serve outboxes, but every object would need a stamp too. The work would be refused instead of the deploy |
| **A shape counts until the operator says otherwise** | Chosen. The one exception can be known: no host's code writes that message or effect, and none is stored |

None of the others was built. A cluster of `dev` keeps the listing, since a developer would otherwise need a migration for a type that was never called. Its nodes say so through a system property. A start with `--app` has no exception at all, because hosts may not list objects.

## TypeScript

TypeScript lets code store more members than its type has, and any number in a numeric enum. So a reader cannot be exact even with the history, unless the value says what its writer knew.

| Option | Why not |
|---|---|
| One bit that says "written under a recorded shape", and trust in the deploy | Rollbacks and `--forget` would be misread |
| List the declared members in each object that lacks or exceeds them | An array of small objects would grow several times, and could pass the limit on values |
| An envelope around the whole value | A bundle of an earlier release would return the envelope as the value after a rollback |
| **One list of notes, in the mark of the first object or number that needs one** | Chosen. Earlier bundles pass over it, and a value without doubts is stored as before |

The note of an absent member has the names that lead to it, since it would otherwise keep a member of that name in another part from its default. The other notes go by name and not by path. If one name is both undeclared in one part of a value and renamed in another, only the deploy notices. The same is true of a renumbered enum.

Fields were matched to types by their names, which left some unchecked and gave others a neighbour's type. The build now wraps each declaring call with its number. A compiled package has no types for its private fields, and inferring them from initial values would be a guess. To refuse such packages would break sound programs, so their code is recorded as their shape until somebody declares the fields.

A default is a tag in a comment, because it must work at any depth and follow its type into messages and effects. The usual `@default` was not taken, since existing comments would then change values. The compiler's own reader of tags misses a comment that follows other code on its line, so the build reads them itself.

An effect's result that contradicts its type is stored and marked as unchecked. It is often a service's answer under a cast, and a refusal would report a payment as failed that has been made.

Three rules guessed, and each missed a change. They now refuse what they cannot know.

| Guess | What it missed | Rule |
|---|---|---|
| A variant goes on as the one with the most similar members | a member that moves among variants which look alike | A variant is paired with every one that can read it, unless it is still there unchanged |
| A constant of a string `enum` may be renamed freely | a swap together with a rename, and an `enum` that names members | A text that gets another name is doubtful, as a number is. A plain rename now needs a migration that returns its value |
| A mapped type that mentions any `X[Y]` keeps its source's defaults | `{ [K in keyof Prices]: Rates[K] }` | Only `T[K]` itself does. The build refuses any other that mentions `K`. Merely dropping the default left an optional member absent without a word |

## Cost

A TypeScript value that needs notes is checked and encoded twice, and is some bytes longer. No regular expression is matched any more when a class is constructed. Neither was measured.
