# A call is part of its turn

## The problem

In 0af4bc01 a turn that threw was rolled back, while the objects that it had called stayed changed. The host then had to guess what the retry meant. It logged each
turn's inputs, rehearsed turns with invented results, and refused writes meanwhile. That code grew from 369 to 2,776 lines, a special case at a time, and eighteen
known issues remained, most of them under "cannot be fixed". A throw says "undo this and try again", and no rehearsal can reconcile that with a callee that cannot undo.

## The options

| Design | For | Against |
|---|---|---|
| Atomic calls, as in Argus | A retry is a fresh turn | Callees are locked, and a prepared one can wait for the root's shard |
| A journal, as in Restate and Temporal | Callees stay fast | It mends crashes but not throws. It is what 0af4bc01 had |
| Plain calls, as in Durable Objects | The least code | A retry can pay twice |

We chose atomic calls, and added `independently()` for the callee that cannot afford a lock. The protocol is in [the internals](../docs/internals/calls.md), and its models are in `testing/models`.

## Decisions within it

- **Callees ask the root object, not its shard.** Epochs already fence the root's commit, so stores needed no change.
- **Steps form a stack, not a tree.** A call that builds on an earlier step drops those above it. A late copy of a call can then drop a step that is still listed, but that only aborts the attempt, and it bounds a lock's memory.
- **A prepared callee sets its outbox's wake-up.** The first design had only the root repeat its verdict. If both hosts died and nobody called either object, the callee's messages and alarms never started.
  No commit touches the outbox's head while an object is prepared, so the callee can borrow that field and put it back.
- **A verdict names the step's epoch,** so that a replaced owner of the callee cannot confirm it. **Every vote waits for a later batch,** so that a vote which saves nothing rests on no clock either. The model of several roots shows that both are needed.
- **Signals need no load.** A step keeps the head of the outbox, and an activation with lasting rows loads its transactions' rows before any turn. That is one more load for a cold read of such an object.
- **Waiting clients run between two transactions, and then the oldest call gets the lock.** In order of arrival, each restarted turn would join the back of the queue and wound all those before it.
- **A nested independent call restarts its root once.** The root has to save that it makes such calls before one leaves, or a retry that is rejected early would say `applied: "no"`. Saving that for every calling turn would cost each a commit.
- **An uncaught timeout keeps an alarm's keys,** though any other throw renews them. The call that timed out may have been applied.
- **The limit of 100 calls counts only those that write across the tree.** A tree of reads locks nothing, and worked before.

## The upgrade

An atomic call still carries the key that 0af4bc01 would have given it, and the callee only looks that up. `EarlierAttempts` gives a half-done turn its logged inputs. Where the old code rehearsed a turn with invented results, it
now simply runs it, and rolls it back if it has left out an applied call and made another.

A plain call can arrive after its own atomic retry, which has used no key. So a host that knows of the second format refuses such calls. Its map may lag, and so an object that has been prepared keeps an empty row that tells its next host.

New hosts write no call logs, even before the format is raised. In that window a retry applies the same call once, but one that chooses another callee applies both, which 0af4bc01 mostly prevented.

## What went wrong

- Fresh inputs for a half-done alarm were first all or nothing. Commits recorded from 0af4bc01 (`HalfDoneWorkTest`) showed a turn that needs its old read for an applied call, and a fresh one for the next. Late answers are now refreshed first.
- Fresh inputs went wrong twice more while the turn still threw. Before the raise, a fresh clock chose another callee, which was paid at once. After it, a fresh read changed an applied call's arguments, and the code caught `key_reused` and returned. Both runs are now dropped.
- We deleted the code that notes which call's failure a turn has rethrown, and had to bring it back. Without it, an alarm that had reported a failure and rethrown it could never finish after the upgrade.
- A timeout on a lock named the wrong object in 17 of 91 failures with one level of nesting, because caller and callee gave up at the same moment. A called turn now gives up a little sooner.

## The turn

`TurnRunner` told kinds of work apart by method names and by public fields of `Request`, and caught `NotLoaded` in five places. The kinds are now the sealed `Work`. An activation is pinned to one jar, which ends a
fault by which a reload could apply a call twice, or let a read-only token write (`ReloadedJarTest`). The JUnit extension runs a real `Host`, at the price of bundling the API jars of Micrometer and OpenTelemetry.

A plain write costs what it did. `HostCosts counter 20000 60000` on five cores of a shared machine, two alternating runs each and the last two rounds of each run, gave 11.2 to 12.7 µs a call for 0af4bc01 and 11.1 to 12.3 µs after
the change. A live counter takes 765 bytes instead of 739.

## What a rolling upgrade costs

Until the format rises, a new host makes plain calls, and has neither the call logs nor the write barrier that made those safe. Four test classes of 0af4bc01, run on new hosts
at the first format, failed 131 of their 211 cases, a few only because they are obsolete. An ordinary program is among them: an alarm passes on its sum, its owner crashes,
a client writes, and both objects keep the amount. `TallyStormTest` at the first format failed one seed of 20.

Three ways out were considered, and none was built. Writing call logs only at the first format takes an estimated 70 lines, but the barrier would have to come back too.
Holding back alarms, hooks and messages that make writing calls until the format rises is safe for those, but stops them for the whole upgrade. Atomic calls between
new hosts alone are unsafe, since an old host may take over a prepared callee. Stopping all nodes for the upgrade shortens the window to a few seconds, so the changelog advised that.

That was so up to 0.3.0. Such turns are now [held back](bugs/rolling-upgrade-pays-twice.md).
