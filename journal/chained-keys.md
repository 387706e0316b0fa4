# The keys of independent calls and of callees

## The problem

An independent call needs a key that is the same in every attempt at its turn, and that no other call has. It used to follow from the root's key, the call, and a count of like calls in the whole transaction. A callee that is late never reports its count, so [two calls got one ticket](bugs/two-independent-calls-get-one-ticket.md).

## What names a callee's turn

The key must not depend on which calls timed out, since that differs between attempts. So it can follow only from the calls that were made.

| A callee's keys follow from its caller's, and from | A retry applies an independent call twice if it |
|---|---|
| its object, and how many calls to it were lost | has other timeouts than the first attempt |
| its object, method and arguments | passes the callee `now()`, or any state that has changed |
| its object and method, and how many such calls came before | leaves out an earlier call of that method of that object |

These were compared on paper. The last was built, because a turn that makes the same calls again then always gets the same keys. A callee's random ids already followed that rule. A root whose callees make no like calls has the keys that it had before.

## Announced calls

That choice was wrong for independent calls. A loop over a `Set` has another order in another JVM, so [a failover paid six people twice](bugs/failover-pays-a-set-of-people-twice.md). Every name for a callee's turn has such a case, so the key must not name the turn at all. What 0.3.0 lacked was only a true count.

| Who knows the count | Outcome |
|---|---|
| Each object counts its own calls | A callee that is late, and is called again after its failover, counts from zero again. |
| The root hands out numbers | A call that is sent again runs again, and asks again. The root would have to tell a turn's runs apart, at every depth. |
| The count travels with the calls, and a callee announces each call to all turns that wait for it | Built. A call that is sent again carries the same count, and a caller that gives up adds what was announced. |

The check of the locks already goes to those turns, and fails once any of them has given up. `tickets.pml` shows that the count alone is not enough: an announcement that reaches only some turns leaves a gap, so a number that is taken is skipped.

Independent calls therefore have the same keys in every format. Chained keys remain for callees' random ids and effects' keys, and name the turns whose readings of the clock are kept.

## Work that is half done at the upgrade

The first version gave each independent call both keys, looked both up, and recorded it under the new one from format 4 on. That doubled the lookups for good, and was still wrong. The callee of a half-done message took its random ids from the new key after the format had risen, so its own independent calls looked new.

Now each piece of work uses one derivation for life, and passes the choice on to its calls.

| Work | Where the choice is stored |
|---|---|
| A request | in the key's record, which is saved before its first independent call |
| An alarm | in the key that it gets at that same moment |
| A message or a hook | in the outbox's item, when that is made |

Work from before format 4 therefore keeps its random ids until it is done. The tests of `TurnOutputTest` whose names begin with `theFormatRises` cover each kind.
