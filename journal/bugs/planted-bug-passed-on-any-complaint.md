# A planted bug counted as caught on any complaint

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading. `PlantedBugsTest` wanted only some breach of the promise about messages for `MESSAGE_APPLIED_AGAIN`. "An account cannot be read" is one, so a torture that was blind to doubled messages could have passed. The same held for P6 and `VOTES_AT_ONCE`, where a node that never turned ready would have done.

## Cause

Those two promises are judged by observations, and the test did not look at which observation had failed.

## Fix

It demands the words that show the bug: "got payments twice" and "no write commits through".

## Cost

None.

## Tests

The change is to a test. `VOTES_AT_ONCE` passes it. The case of `MESSAGE_APPLIED_AGAIN` needs eight cores, so the same run was made with `./tenure torture`, and its complaint had those words.

## An independent review

It is stricter: whatever passes now passed before. Both phrases are in torture's complaints, and each planted bug has to cause its phrase in order to do harm. `VOTES_AT_ONCE` passed on two cores. The case of `MESSAGE_APPLIED_AGAIN` was only read.
