# A client was told `applied: "no"` although its call had changed another object

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

A turn called `charge` of another object, and then threw. Its client got 409 or 500 with `applied: "no"`, and the clients reported a refusal. One that tried again under a new key was charged twice (`checks/defects/refused-call-has-charged-another-object.js`).

## Cause

The edge took every recorded failure for one without effect, and knew nothing of the turn's calls. The clients took every `rejected` for a refusal.

## Fix

A reply now says whether any attempt under its key may have changed another object: by a call that returned from a method that writes, that timed out, or that failed and itself says so. A call that only read, or that its callee refused, does not count.
The bit is stored in the key's record, so repeats get it. Sockets share that code.

An earlier attempt, on another host, may have made a call that this one leaves out. So before its first call that may write, a keyed turn commits a record which says "unfinished" and leaves the key free. A later attempt inherits the bit from it.
Without that record, every rejection after a lost answer would have had to be "unknown", also for objects that never call.

The Java and TypeScript clients, and so `./tenure call`, report a `rejected` with `applied: "unknown"` as an unknown outcome.

## Cost

A keyed turn that calls before it writes waits for one more commit, once, before its first call. `Reply` and `KeyRecord` have new fields. Older hosts ignore them, and so give the old answer for the turns that they run.

## Tests

`TrueAnswersTest.turnFailsAfterACall_...` and `earlierAttemptMadeACall...`, which fail on d105f5d5, and a new ending in each client's test of calls. The script exits with 0.
An independent review found that a turn still said "no" when its call was refused because an attempt in the other form of the key had used it. A callee's `key_expired` or `key_reused` now counts as a possible change, and `RetriedKeysTest.turnCalledAnotherAndWasLost_...` fails without that.
