# Torture did not demand the 10 s after restarts or in one-way cuts

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Torture passed while the check from outside saw waits of over 10 s after restarts, and in a cut in one direction.

## Cause

It only reported the waits of `one-way`. After `restart-all`, `power-loss`, `rollback`, `vouch` and `two-at-once` it began to count once every node was ready. But a node is not ready while a shard has no leader or a replica applies its log, so just those waits were left out.

## Fix

P5 is demanded during `one-way`. After the other five, `RestartWatch` begins to count when the stores of two regions report that no replica waits at the gate, and a host runs. Each edge counts from when it listens. It draws no random number, so a seed plays the same faults as before.

With bad disks the waits are still only reported, since P5 makes no promise there.

## Cost

None.

## Tests

On four cores, `./tenure torture --seed 1 --layout combined --faults power-loss,restart-all,rollback,one-way,one-way,one-way,two-at-once,vouch` passed at 3e49c6eb. The longest waits were 9.6, 7.8, 7.0, 2.0, 6.5, 6.3, 8.3 and 3.6 s.

The first of those is too near the limit for a test that shares its cores. So `FixedSeedsTest` demands that the waits after restarts are timed, and prints them, but does not fail on them. All that it demanded before, it still does. It plays no `one-way`.

## An independent review

`FixedSeedsTest` excuses only a violation whose evidence is one of the new watches. Only `RecoveryCheck` reads watches, and it judges each by itself, so the older watches, from when every node is ready, still fail the test. No test in CI plays `one-way`.

One demand had become weaker. The wait for the gate had 90 s of its own, before the 90 s in which every node must turn ready. The two now share those 90 s.

On two cores the test passed with that change, and the waits after restarts were 7.6 and 5.5 s.
