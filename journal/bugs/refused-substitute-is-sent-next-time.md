# A call that is refused as a substitute is sent by the next attempt

It was found by a tester who tried to break [the fix that lets an alarm give up](alarm-cannot-give-up.md). Before that fix, such an alarm failed in every attempt, with one call applied.

## How it showed

An alarm handed a parcel to any member of a `Set.of`, and its owner was killed during that call. The next owner chose another courier, and got `key_reused`. Its next attempt made that call all the same, so two couriers had the parcel
(`checks/defects/refused-substitute-is-sent-next-time.js`). The alarm's code has no `throw` and no `catch`. With a fixed choice there is one parcel.

## Cause

`Replay.checked` marked the applied calls as known to the code after any failed attempt, even one that only passed on the host's own refusal. From then on the `SubstitutionCheck` did not defend them.
So after a crash it protected only an alarm or a hook that caught `key_reused`.

## Fix

A turn that wants a substitute in another process, although its state is the same, does not mean to go another way. The log now marks it as *erratic*, and its calls stay defended whatever it throws. The state is the same for as long as the write barrier's row is there.

An alarm may still give up by `alarm.attempt()`. Before it refuses a call, the host rehearses the turn under the number of the attempt that made the earlier one. If the turn then makes the earlier call, it goes by that number, and the call is sent at once.
`testing/models/replay.pml` breaks if a refusal counts as the code's own throw.

## Cost

Such an alarm or hook now gets `key_reused` in every attempt, until it catches that or a later owner chooses as the first did. The same goes for one that a crash has cut short, and whose new jar or configuration chooses another callee.
A log has three further fields.

## What cannot be fixed

If a write has been let through before the first refusal, the host cannot tell such a turn from one that the write has called off. It is refused once, and its next attempt makes the call.
Nor is a call defended after which the code has thrown by itself. The usual cure for that is a new jar or configuration, which takes a restart, and a restart also changes the order of a `Set.of`.

## Tests

`RepeatedInputsTest.nextOwnerChoosesAnotherCalleeAndCatchesNothing…` fails without the fix for all four kinds of turn. `FurtherAttemptsTest.alarmGivesUpAfterTimeouts…` still passes. The script exits with 0, or with 2 if both owners happen to list the set alike.

Another tester had an alarm report its retries by an additional call, which passed for giving up. The rehearsal under the earlier number now has to show the earlier call: see `RepeatedInputsTest.…AndTheAttemptsNumberAddsACall…`.
