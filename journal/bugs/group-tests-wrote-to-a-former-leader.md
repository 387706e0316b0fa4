# Tests of one group could write to a leader that was handing over

We found it by reading the tests, after [another had failed by chance](group-tests-stopped-a-replica-too-early.md).

## Cause

The fault was in the tests. `Group.write` proposed its lines once. Many tests write to whichever of b and c is elected, and c hands over to b two seconds later. A test that was so late lost its lines and timed out, and so did any whose leader was deposed by a slow sync. With writes to c held up for 3.5 s, `OldDiskTest.peerIsGoneForGood_…` failed in both of two runs.

On overloaded cores, `DivergentLogTest.oldLeaderReturns…` lost its own proposals in that way. `probeIsDropped_…` failed once after b had been elected in a stall of a, so that a had no lead to give up.

## Fix

As a client would, `write` gives each later leader those of its own lines that this leader lacks. It never repeats the lines of an earlier write, so a lost write still shows. Tests that demand that a leader stays compare its term. If home has lost the lead meanwhile, `write` waits until it has it back.

`oldLeaderReturns…` waits until b leads. It, `DerivedDataTest` and `RefillTest` now send their own lines through `write`.

## Cost

A reviewer read all of these repairs, and found none that hides a lost write. But a needless election during a write no longer fails a test that does not compare terms, and the tests now cover only one of the three ways to stagger checkpoints.
