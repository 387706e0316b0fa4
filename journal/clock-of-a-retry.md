# The clock of a retry

[Named calls](named-calls.md) have replaced this design, and its classes and tests are gone.

## The problem

An independent call's key includes its arguments, so [one that passes `now()` applied again](bugs/independent-call-that-passes-the-time-applies-twice.md) in every retry. Two things are wanted, and they conflict. The call must be a repeat, and a retry must see a deadline that has passed since.

## The options

| Option | Verdict |
|---|---|
| Leave the arguments out of the key, and refuse a repeat that differs | Built and dropped. Messages and hooks never finished, and a sound program that passed a changed total failed for good |
| Give every retry the saved readings | A turn that only draws a number independently would accept a bid hours after its deadline. An alarm would never give up |
| Go on with the present time, but count the call as a repeat | The callee keeps one time and the caller another, so the caller believes in a reservation that has ended |
| Give a retry the saved readings if its call then is a repeat | A turn that notes "late" or "punctual" would always find itself punctual |
| Give a retry the saved readings if its call then is a repeat, and they have changed only its digits | Built |

The middle three were compared on paper, and their cases are now in `RetryClockTest`.

## Why this is no return to guessing

The call logs of 0af4bc01 invented results, and refused turns on the strength of them. Here both runs are real, neither sends a new call, and no turn is refused. A program whose independent calls do not depend on the clock never takes effect with an old time.

One guess remains, since a host cannot see how a value was computed: a word with a digit is data, and any other word is a decision. If a time has no digit, the call applies again, as it always did. If a decision shows only in digits, such as a late fee, the retry keeps the first attempt's decision, whose call may have been applied.

## No exact rule can replace the test for digits

Take this turn. Its first attempt runs at 11:59 and loses its host after the call, and its retry runs at 12:01.

```java
book.independently().call(Book::note, now().isBefore(noon) ? "am" : "pm");
```

One author means the word as a time stamp, and wants one note. For another, noon is a deadline and the word is the verdict, so the retry must say "pm". The documents of 0.3.0 promised the second author just that.
The code, the readings, the state and the messages are the same for both. Any rule of the host is a function of those, so it gives both the same outcome, and fails one of them. Tracing how a value was computed would not help either.

An exact rule must therefore give up one of the two wishes for all programs. There are three:

| Rule | The sound program that it breaks | Its test |
|---|---|---|
| Always go by the present time | One that passes a time stamp pays twice | `RetryClockTest.aCallPassesTheTime_…` |
| Always go by the saved time | One that tests a deadline takes a late retry for punctual | `RetryClockTest.theTimeIsNotWhatMakesTheCallDiffer_…` |
| Refuse a repeat whose arguments differ | One that passes a changed total fails for good, and a message or a hook [never takes effect](bugs/independent-call-that-passes-the-time-applies-twice.md#what-was-tried) | `PlainCallsTest.turnIsRetriedByAnotherOwner_…` |

Refusing only if the saved readings would make the call a repeat spares the changed total. But it refuses both authors above, in every further attempt too.
Only the author can settle it, as by naming a call's key, and that would be a new feature. So the test for digits stays, and so does the entry among the known issues.

## Details that mattered

- Only the readings up to the matching call are reused. Otherwise an alarm that logs the time, and then tests its deadline before a second call, would never see that deadline.
- The match is the last saved call of that type and method. With the first, a loop of n calls would start over n times.
- At first a retry kept the saved readings even if its call was then still new, since it may have begun with a member of a set that the first attempt never reached. That [gave new calls an old time](bugs/new-call-of-a-retry-gets-an-old-time.md), so the call must now have a saved key.
- After a throw, an alarm's saved calls are forgotten, since its keys change. A hook forgets only the failed calls with which it ended, so that a callee which rejects an old time does not stop it for ever.

The root already heard of each callee's call through the check of the locks, and that answer already waited for a commit. So no message is new, and `tickets.pml` still describes the numbering.
