# An heir was asked to make way for itself

We found it by counting who contests shares in a region's failover. [An earlier study](../failover-at-full-size.md) had seen about 200 such contests, and not their source.

## How it showed

A fifth of a failover's takeovers were claimed in the log, and so took a second commit. With no fault at all, 44 of 251 starts, nearly all of new names, went the same way in a small run of `peak`.

## Cause

When a claim had not won and its share had an heir, the leader asked that heir to make way. It did not check whether the claim was the heir's own.
Such a claim is put off while its name awaits the directory's word, or is on trial. The heir then gave the share up for four to eight seconds, although nobody else wanted it.

During a region's loss the directory is electing too, so every new name did that to its share.

## Fix

The leader asks `Ledger.heirInTheWay`, as it already did when it logged a claim. That leaves out the claimant.

## Cost

None. In two small runs of `peak-region-loss`, shares were given up 78 times after the fault without the fix, and 4 times with it.

## Test

`UnusedNamesTest.heirsOwnClaimIsPutOff…` fails without the fix.
