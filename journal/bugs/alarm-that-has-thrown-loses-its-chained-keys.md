# An alarm that had thrown lost its chained keys

The tester of the fixes to calls found it.

## How it showed

An alarm made an independent call and then threw. In its next attempt [two calls got one ticket](two-independent-calls-get-one-ticket.md), and [a conflict applied one call twice](conflict-applies-an-independent-call-twice.md).

## Cause

A prefix of the alarm's stored key says that its calls get [chained keys](../chained-keys.md). A throw renews the key, and the new one lacked the prefix. So all later attempts used the old derivation, and kept no readings of their callees' clocks.

## Fix

`AlarmAttempt` stores a key in one place, and a renewed key keeps the prefix.

## Cost

None.

## Tests

The two tests of `TurnOutputTest` whose names begin with `anAlarmHasThrown`.
