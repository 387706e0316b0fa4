# A retry failed because a member that had been served had left

It was found by a tester who tried to break [the check for substituted calls](call-chosen-by-the-clock-applies-twice.md), which had caused it.

## How it showed

A client's call paid three members in turn, and timed out at the second. The first left. The retry paid the third, and then got a final 500 (`checks/defects/retry-fails-because-a-member-left.js`).

## Cause

The third call counted as a substitute for the first, although the retry had already passed over that one to repeat the second.

## Fix

A call now overtakes only those that are still ahead of the run. That the first was left out is logged. The fix has no other cost.

## Tests

`FurtherAttemptsTest.memberThatWasPaidLeaves…` fails without the fix. The script exits with 0.

Another tester read this change for a substitute that could pass as an additional call. That takes a retry which also changes the order of its calls, and it was not tried on real nodes.
