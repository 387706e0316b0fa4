# Named independent calls

## The problem

An independent call's key held its arguments, so a retry that passed another `now()` paid again. [The first fix](clock-of-a-retry.md) saved the readings of the clock, and guessed from digits whether a time was a stamp or a verdict. That entry also shows that no exact rule exists. Testers went on finding programs that paid twice: a time without digits, one more reading before the call, a set in another order.

## The choice

The author names the call, and the name takes the place of the arguments in the key. The callee needed no change: it compares a fingerprint that the caller works out, and that now stands for the name.

A call without a name is refused once the turn may hold a reading. That happens in every run and not only in a retry, so the first test of such code shows it.

| Option for the refusal | Verdict |
|---|---|
| Any turn of the transaction has read the clock | Refuses a turn whose `void` callee merely stamps its own state, which is common and certain |
| Only the turn itself, or a callee that it has an answer from | Misses a time that a caller passes down. A named call's callee that is half done would pay twice |
| Follow arguments, results and steps with one flag | Built. The recorded answer of an independent call carries no flag, since a retry gets the same |
| Let a half-done callee run with its first arguments | Would spare its own unnamed calls, but saves up to a megabyte for each such call. Not built |

A second use of a name fails the whole transaction, and not only the turn that makes it. A caller that caught the failure would commit with one of two charges missing.

Neither refusal gives an alarm new keys. At first both did, as a throw does, and an unchanged program whose second call lacked a name then paid its first in every attempt.

A refusal in an independent callee was at first an ordinary failure to its caller, so an alarm threw it and paid again. Under saved work the callee now stays half done, and its reply makes the refusal the caller's own. A flag that only kept the alarm's keys was the other option, but the callee's recorded failure would then outlast the deploy that mends it.

## A hook that throws

A hook keeps its keys, so it got the same rejection for ever. Making the call again is wrong if a fallback was paid. Earlier rules looked only at the present run, and guessed from equal callees whether a later call had undone an earlier one. Both [paid wrongly](bugs/hook-never-gets-past-an-audited-rejection.md). An attempt that does not reach a fallback which an earlier one has paid cannot know of it, so the root now saves which calls have followed which failures.

| Rule | Verdict |
|---|---|
| A failure always stands | Exact, but the plainest hook, which lets a rejection escape, never ends |
| A named call's failure never stands | Names are forced on all who read the clock, and their fallbacks would be paid twice in silence |
| It stands if any call that ever followed it may have been applied | Exact, but stops the documented hook that notes a failure and throws it on |
| The same, and throwing the failure says that the later calls were reports, if nothing was applied before it | Built |

A failure that stands is logged with the ways out. Only the author knows whether the later call was a fallback, and says so by the cause or by a new name.

## An alarm that throws

An alarm got new keys with each throw, so [its named calls applied again](bugs/named-call-applies-again-after-an-alarm-throws.md).

| Rule | Verdict |
|---|---|
| Named calls keep their keys, and unnamed ones get new ones | A named charge with an unnamed refund would be refunded in every attempt |
| An alarm is always retried as a hook is | Stops every alarm that polls by an unnamed call and throws until it is ready |
| It keeps its keys if the attempt that throws has applied a named call | Misses an attempt that throws before it reaches the call |
| It keeps them once any attempt has sent a named call | A charge that is declined and audited would stand for good, although nothing was paid |
| It saves each named call, and keeps its keys unless all of them have failed | Built |

The same holds for [an unnamed call whose callee makes a named one](bugs/unnamed-callee-repeats-its-named-call.md). The alarm saves that call too, and strikes it out if the answer says that no named call below it may have been applied. [Barring named calls](bugs/barred-callee-books-twice.md) was tried first.

## A deploy that changes a name

A new name is the documented way to make a call again, and new code may also add a second call to the same method before the first. Either has the same trace as a renamed call: a name that no attempt has used, with the same callee and method as one that is outstanding. A host that took it for a repeat would drop a real payment, and one that held the turn would stop such code for good. So the name is the call's identity, as a key is a request's, and this is not mended.

## Work that is half done at the upgrade

Naming a call changes its key, and a message or a hook leaves no trace of having begun.

| Option | Verdict |
|---|---|
| Hold all old work that makes a named call | Stops every pending message of such a program |
| Ask the callee for the old key, and else use the new | A callee that is itself half done has no record, but has made calls under keys that follow from the old one |
| Keep the old keys for life | A call that is first made after the upgrade passes a new time in each retry |
| Use the old key, and save its fingerprint under the name | Built. It costs old work one commit for each named call |

02eea3b8 saved a hash of each key that followed the clock, and the readings. A call that is new while a saved one of its kind is outstanding makes the turn start over with those readings. If it is still new, the turn is held. If it matches, every later attempt gets those readings too: the saved fingerprint alone let a retry pass the present time to a half-done callee, which then paid twice. Earlier releases saved nothing, so their work is held at any call that follows the clock. Random ids that a restore has lost are held in the same place.

To hold is to time out. A failure would give an alarm new keys, and send a message back to a sender that makes up for it.

## What is left

- Old work whose first attempt after the upgrade passes changed *state* makes a new call, as its release documented. Nothing stored tells that call from one that was never sent. So does one that passes a time from an independent read, of which 02eea3b8 saved nothing.
- Pending messages and hooks of 0.3.0 are held at a call that follows the clock even if they never began.
