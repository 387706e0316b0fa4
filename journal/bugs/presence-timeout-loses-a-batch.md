# A timeout in `onPresence` lost a whole batch

The tester of added members found the timeout. The documents admitted the other two cases.

## How it showed

A hook let one call's timeout escape, and never heard of the other sockets in that batch, though `count` included them. The same followed if it was stopped, or threw after an independent call. A hook that makes one such call for each socket did so in any batch of over 100.

## Cause

A batch was told again only after a throw that had left nothing behind. Its turn had no key, so telling it again would have repeated its independent calls.

## Fix

The ids of a batch that has failed are [told one at a time](../presence-as-saved-work.md), each with a key, retries and a dead letter.

The first fix told it again in halves, which continued one series of keys. That still lost an id for which the hook threw alone, and repeated independent calls that passed a random id or the time.

## Tests

`PresenceFailuresTest`, and the script `members/presence-timeout-loses-a-batch`.
