# A crowd takes the room of other methods

A tester found it, in [the budget for turns that wait for calls](answers-to-calls-end-the-callers-node.md). No release had it.

## How it showed

The turns of 600 objects wait for one busy callee, with 300 KB each. Their host refused another method's turns, which pass 50 KB to idle callees, for over 15 s.

## Cause

New work was admitted while less than a fifth of the budget was taken, whoever held it. A crowd kept it at that level.

## Fix

The turns of one method at one depth of calls are a group, and all loops count its bytes together. A group may take only a share of what the other groups have left: a fifth for new work, two fifths for roots that have begun, three fifths for called turns, and four fifths for turns of up to 32 KiB. Callers and their callees are different groups, so the same rule leaves room for callees.

## Cost

Crowds of many methods together may now fill more of the budget than a fifth, though no more than all of it. A crowd still takes the room of its own method's large turns on other objects.

## Tests

`CallingOverloadTest.aCrowdHoldsAllThatItMay_anotherMethodHasRoom`, and `checks/defects/limits/crowd-at-one-callee-takes-the-room-of-other-methods.js`.
