# A long turn whose callee calls independently was never done

A second reader asked why calm seed 8250 of the bank storm gave the transfer `t51` no final answer at a24f3ed5. It had been taken for [a queue at busy objects](call-between-busy-objects-times-out.md).

## How it showed

All four requests for `t51` ran out of time. In the last three, the turn was aborted at the same point, about five seconds in, with no older turn in its way. Its second run then did not fit into the rest.
That needs no contention. A turn that makes calls for six seconds, and whose callee then calls independently, failed at a client's retry too. As a message it was not applied in two minutes.

## Cause

A root saves a notice before its transaction's first independent call. If a callee wants to make that call, it aborts the attempt, and the root saves the notice and starts over within the same request.
A client's retry and a message's next delivery knew nothing of that. So each of them ran the first part twice, in the time that is meant for one run. An alarm has a new limit for each run, and was not affected.

## Fix

A host's loop remembers the unfinished turns that have started over for this reason, by their object and key (`RestartedTurns`). Their retries save the notice before their first call.
The retry thus does at once what it would have done after the abort, so no message or stored row has changed. The saved notice could not serve as the sign, because a message has none.

## Cost

The first request still fails, as does the first on each new host. A loop remembers 1,024 such turns. A request without a key has no retry, and such a turn still never fits.
The root could instead always pass its keys on, and save the notice when a callee announces its call. That would spare the second run altogether. It changes the protocol and has no model yet, so it is only [a patch](../patches/notice-at-the-announcement.patch), which has run nothing but the bank storm.

## Tests

`LateIndependentCallTest` fails for a client and for a message without the fix. With the fix applied to a24f3ed5, `t51` succeeds.
