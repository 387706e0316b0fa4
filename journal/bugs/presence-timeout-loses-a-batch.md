# A timeout in `onPresence` lost a whole batch

The tester of added members found the timeout. The documents admitted the other two cases.

## How it showed

A hook let one call's timeout escape, and never heard of the other sockets in that batch, though `count` included them. The same followed if it was stopped, or threw after an independent call. A hook that makes one such call for each socket did so in any batch of over 100.

## Cause

A batch was told again only after a throw that had left nothing behind. Its turn had no key, so telling it again would have repeated its independent calls.

## Fix

| The turn | The batch is told again |
|---|---|
| threw | in halves |
| was stopped | one id at a time, since each stop earns a strike |
| timed out | in halves. An id that times out alone is set aside, and tried again within 30 s |
| timed out after an independent call, or in the `first` change | as it is, with the same ids and readings of the clock |

The parts of a batch continue one series of keys (`CallHistory`). Giving each part the batch's key would be wrong: two parts would draw the same random ids, and their like calls would share keys.

## Cost

- An id for which the hook throws alone, or is stopped alone, is still lost. One that stops it earns two strikes instead of one.
- After a throw, the parts draw other random ids, and read other times. An independent call that passes one is new, as it is for an alarm.
- A call that always times out after an independent one holds up all later changes. In the `first` change it holds up the object's calls too. Only the very same change is sure to repeat its calls, and a change that passed it would alter its `count`. A call that passed `first` could have its write erased. `PresenceFailuresTest` has an expected failure for each.

## Tests

`PresenceFailuresTest`, and the script `members/presence-timeout-loses-a-batch`.
