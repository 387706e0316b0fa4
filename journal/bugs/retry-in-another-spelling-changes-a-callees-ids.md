# A retry in another spelling changed a callee's ids

The tester of calls found it.

## How it showed

A retry had its key in capitals or in quotes, and a callee passed `randomId()` to an independent call. That call was applied twice.

## Cause

A callee's ids followed from the key as it was sent. Those of a `@ReadOnly` callee's callee followed from no key at all.

## Fix

All callees take their ids from [chained keys](../chained-keys.md), which begin with the usual spelling.

## Cost

None.

## Tests

`TurnOutputTest.aRetrySpellsItsKeyAnotherWay_aCalleeDrawsTheSameId`.
