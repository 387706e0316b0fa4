# A claim that had been put off was answered early, and two hosts answered under one epoch

It was found by a tester who tried to break [the fix for cuts that no relay bridges](../detours.md), which had caused it. No release had it.

## How it showed

With slow syncs, an owner crashed, and two edges chose different heirs across a cut. Both heirs answered for some forty objects under one epoch (`checks/defects/early-answer-to-a-deferred-claim.js`).
The shard fenced the wrong one's commits, so no write was lost. But it could have served a stale read.

## Cause

A leader logs a batch without the claims that have to wait, such as those of an object that is reserved for another host. The host then became that share's heir, and sent the batch again.
The leader logged nothing for the second copy, but answered its claims early, as it does an heir's. So the host ran an object whose claim was not in the log.

## Fix

A leader now answers early only when it has just logged a batch, and only for the claims that it has logged. That holds for every reason to put a claim off.

Another tester showed on the shard's class that a leader can log one batch twice, after a gap or a handover that failed. So it now answers early only for the first copy that it has ever logged.
The host no longer trusts an early answer blindly either. If the claim then does not win, it gives its tenancy up before any output has left.

## Cost

An early answer that is lost is not repeated, so those objects wait for their claims to commit.

## Tests

`EarlyAnswerTest` and `InheritanceTest.claimLoses…` fail without the fix, and the script exits with 0.
