# An independent call that passes the time applies twice after a failover

The documents of 0.3.0 admitted it.

## How it shows

A turn passes `now()` to an independent call, and its host is lost before the turn ends. The retry reads the clock anew, so its call has other arguments and another key, and is applied as well. [Through a conflict](conflict-applies-an-independent-call-twice.md) the readings hold.

## Cause

A retry is a fresh turn. The readings are only in the lost host's memory.

## What was tried

The arguments were left out of the key, so that the callee refuses a repeat whose arguments differ. In the simulation, each kind of turn then made such a call, and lost its host.

| The turn | Calls applied | How it ended |
|---|---|---|
| A request | 1 | 500, although the call stays done |
| A message | 1 | It never took effect |
| A hook | 1 | It had not taken effect after five minutes |
| An alarm | 2 | The refusal made it throw, and that renewed its keys |

It also broke a sound program that passes no time at all. In `PlainCallsTest` a turn passes on a total that has changed before its retry, and that retry failed for good. A callee cannot tell such a call from a repeat, so the change was dropped.

## The first fix

The root saves the readings before each independent call. A retry uses them only if it comes to a call that differs by its time alone. [The design](../clock-of-a-retry.md) has the other options.

## Cost

- Each independent call that follows a reading of the clock waits for one more commit of its root. The first shares that of the notice.
- A retry that uses the saved readings runs once more for each method that it passes them to. Its earlier calls are repeated for that.
- Such a retry goes by an old time. A hook that throws because of that very reading goes on throwing, and should read `now()` again after its call.
- An alarm that is cleared while it is half done leaves a row until its object is deleted, or another alarm of its name saves readings.
- Format 4 brings `TimedCalls`, in keys' records and in the rows `e0` and `f6`.

## What that left open

- A time that is passed as a word without a digit, such as the name of a weekday, looks like another decision. That call applies again.
- A retry that has made a new call with the present time forgets the saved calls that it has not yet repeated. So a set in another order can still be paid twice.
- Readings are given back by their position. A retry that reads the clock more often before its call repeats it (`retries/one-more-reading-of-the-clock-charges-twice`). No fix was built, since any other alignment is a guess.
- An attempt that ran before format 4 has saved no readings.

## Fix

[The author names the call](../named-calls.md), and one without a name is refused after a reading of the clock. The saved readings are gone.

## Tests

`NamedCallsTest`, `UnnamedCallsTest`, and `NamingOldCallsTest` for work of earlier releases.
