# A host calls itself deaf only while its present questions go unanswered

An independent reviewer of [another fix](deaf-region-keeps-objects-down.md) found it.

## How it showed

It was found by reading the [rule that a deaf host gets no grace](deaf-region-keeps-objects-down.md). A sound host could say in its first question of a failover that it was deaf. If the election ended before its next question, it got no grace, and could lose its objects needlessly. No answer would have been wrong.

## Cause

The host began to count a replica's silence at every doubt, also when the limit on the rate kept it from asking. If the trouble then passed, no answer came to end the count. One lost question had the same effect.

## Fix

The count begins only when a question is sent, and begins anew if the host has asked nothing for three seconds (`cluster/Leaders.java`).

## Cost

None.

## Tests

Two cases of `LeadersTest` fail without the fix. `DeafRegionTest` still passes.
