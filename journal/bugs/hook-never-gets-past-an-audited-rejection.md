# A hook that threw an exception of its own never got past its callee's rejection

A tester of [an earlier fix](hooks-callee-applies-a-rejected-independent-call.md) found it.

## How it showed

`onEffect` called a shop, whose independent charge was rejected. The hook went on throwing after the card was topped up, in two shapes of `rooms/hook-never-gets-past-an-audited-rejection --all`:

- `other`: the hook catches the rejection, notes it independently, and throws another exception.
- `boolean`: the shop catches the rejection and returns false, and the hook throws.

## Cause

In the first, the note counted as a fallback, so the shop was told to keep its failure. In the second, only a callee that threw asked afresh.

## Fix

- After an exception that no call's failure has caused, any callee of the hook may ask afresh rather than throw. In 0.3.0 it always could.
- A hook that has thrown names the failed independent calls with which its transaction ended (`keys_to_run_anew`). Whichever callee makes one of them insists. No fallback can have followed such a call. The records and their numbers are unchanged, so `calls.pml` still describes them.

## Cost

A hook may catch a callee's rejection, pay a fallback independently, and then throw an exception of its own. That callee's charge can then be applied too, as in 0.3.0. If the hook returns, or fails because a later call does, the rejection stands.

## What is open

The hook still never gets past a failure that the turn which made the call has caught, if another independent call follows and the exception does not have that failure as its cause. These two hooks make the same calls and throw alike, for as long as the second is not ready:

```java
try { charge(card); } catch (Rejected e) { charge(other); throw new Rejected("later"); }
try { charge(card); } catch (Rejected e) { charge(other); } if (!ready) throw new Rejected("later");
```

The first ends only if the card is asked again, and the second then pays twice. No rule serves both, so each shape gets the choice that 0.3.0 made for it.

## Tests

In `IndependentFailuresTest`, `hookThrowsAnExceptionOfItsOwn_itGetsPastTheRejection` fails without the fix. `hookThrowsAfterAFallbackWasPaid_theCardIsNotChargedToo` guards the other side, and the cost and what is open each have an expected failure.
