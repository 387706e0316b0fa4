# A call that is refused as a substitute is sent by the next attempt

It was found by a tester who tried to break [the fix that lets an alarm give up](alarm-cannot-give-up.md). Before that fix, such an alarm failed in every attempt, with one call applied.

## How it showed

An alarm handed a parcel to any member of a `Set.of`, and its owner was killed during that call. The next owner chose another courier, and got `key_reused`. Its next attempt made that call all the same, so two couriers had the parcel
(`checks/defects/refused-substitute-is-sent-next-time.js`). The alarm's code has no `throw` and no `catch`. With a fixed choice there is one parcel.

## Cause

`Replay.checked` marks the applied calls as known to the code after any failed attempt, even one that only passed on the host's own refusal. From then on the `SubstitutionCheck` does not defend them.
So after a crash it protects only an alarm or a hook that catches `key_reused`. For others it costs one attempt, and the second call is logged.

## What is open

No fix has been tried. The same rule lets an alarm give up after nothing but timeouts, so it cannot simply go. It could be kept to turns that have asked for `alarm.attempt()`.
Until then, catch `key_reused`, or save the choice in an earlier turn.

## Tests

`RepeatedInputsTest.nextOwnerChoosesAnotherCalleeAndCatchesNothing…` is expected to fail. The script exits with 1, or with 2 if both owners happen to list the set alike.
