# The keys of independent calls are chained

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

## Work that is half done at the upgrade

The first version gave each independent call both keys, looked both up, and recorded it under the new one from format 4 on. That doubled the lookups for good, and was still wrong. The callee of a half-done message took its random ids from the new key after the format had risen, so its own independent calls looked new.

Now each piece of work uses one derivation for life, and passes the choice on to its calls.

| Work | Where the choice is stored |
|---|---|
| A request | in the key's record, which is saved before its first independent call |
| An alarm | in the key that it gets at that same moment |
| A message or a hook | in the outbox's item, when that is made |

Work from before format 4 therefore keeps the old keys, and their faults, until it is done. The tests of `TurnOutputTest` whose names begin with `theFormatRises` cover each kind.
