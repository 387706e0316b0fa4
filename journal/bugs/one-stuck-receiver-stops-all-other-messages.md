# One stuck receiver stopped all other messages

The tester of calls found it.

## How it showed

Twenty objects had 9,000 messages each for a quarantined receiver. Four others sent it 100, and their later messages and effects had not left after 30 s.

## Cause

A host that was short of room let each outbox hold only its oldest 64 items, and read nothing behind them.

## Fix

Those 64 are shared among the receivers, and the effects count as one (`ItemWindows`). Items beyond a receiver's share are passed over, and read again when it has room.

## Cost

While a host is short of room, an outbox may read its rows several times, and hold a few hundred items if it has that many receivers. The items that filled the host stay in memory.

## Tests

`OutboxFairnessTest`.
