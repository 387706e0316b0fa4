# A hook that threw an exception of its own never gets past its callee's rejection

A tester of [an earlier fix](hooks-callee-applies-a-rejected-independent-call.md) found it.

## How it showed

`onEffect` called a shop, whose independent charge was rejected. The hook went on throwing after the card was topped up, in two shapes of `rooms/hook-never-gets-past-an-audited-rejection --all`:

- `other`: the hook catches the rejection, notes it independently, and throws another exception.
- `boolean`: the shop catches the rejection and returns false, and the hook throws.

## Cause

In the first, the note counted as a fallback, so the shop was told to keep its failure. In the second, only a callee that threw asked afresh.

## What was tried, and undone

Commit 35ac07aa got both shapes past the rejection. The tester of that fix showed on real nodes that each half of it pays wrongly, which is worse than a hook that goes on throwing.

| Rule | What it broke |
|---|---|
| After an exception that no call's failure has caused, any callee of the hook may ask afresh, as in 0.3.0 | A hook paid by card and by its fallback. Another sold a seat that it had released (`fallbacks/hook-sells-a-seat-that-it-has-released`) |
| A hook that has thrown names the failed calls with which its transaction ended, and its callees insist on those | An earlier attempt may have paid a fallback after those calls (`fallbacks/hook-charges-the-card-after-its-fallback-was-paid`) |

## Fix

The root saves which independent calls have followed a failure, in any attempt. [If none may have been applied](../named-calls.md#a-hook-that-throws), the call is made again, which mends `boolean`.

In `other` a call has followed. These two hooks make the same calls and throw alike, for as long as the second is not ready:

```java
try { charge(card); } catch (Rejected e) { charge(other); throw new Rejected("later"); }
try { charge(card); } catch (Rejected e) { charge(other); } if (!ready) throw new Rejected("later");
```

The first ends only if the card is asked again, and the second then pays twice. No rule serves both, so the failure stands, and the log says so. The author of the first throws `e` as the cause, or makes the call under another name.

## Tests

`IndependentFailuresTest` has both sides, and an attempt that does not reach the fallback which an earlier one has paid.
