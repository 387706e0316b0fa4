# A fresh read had an alarm charge a card beside its fallback

The author of the rehearsals found it by reading them again. It takes no fault, and d105f5d5 has it too.

## How it showed

An alarm paid with a second card unless the first was ready and accepted the payment. It threw for another reason. Once the first card was ready, both were charged (`checks/defects/fresh-read-pays-beside-the-fallback.js`).
The same happened if it went by the word that the card answered, or by whether the card's balance had reached an amount.

## Cause

A run with fresh inputs could add a call as soon as any one run of a rehearsal showed that the applied calls would follow. The first run gives `false` for a result, which to the code is a failure, and so the fallback followed.
A balance was tried only as zero and as one.

## Fix

For fresh inputs all the runs are now made. One with zeros and nulls counts only if it returns. The call is not sent if any other run leaves out the applied calls, and either returns or has had only real results (`Rehearsal.Rule.AFTER_SUCCESS`).
A read of a changed object is also tried with a large number.

## Cost

Such a rehearsal takes three or four runs in place of one. A turn that would stop at a very large result can no longer have a call added before an applied one.

## What cannot be fixed

If the fallback depends on a result that no rehearsal guesses, such as a certain word that no other object has returned from that method, both calls are still applied, and the host logs that (`checks/defects/unknown-word-pays-beside-the-fallback.js`, which is expected to fail).
Take two alarms that compare the card's answer with that word. One pays the invoice only if it differs. The other pays the invoice anyway, and throws if it differs. For every other word both make the same calls and throw.
The first must not call the card, and the second never ends unless it does. Only the call itself tells them apart. The host makes it, since [a turn that has thrown may go another way](../docs/messages.md#calls).

## Tests

Three cases of `FurtherAttemptsTest.fallbackWasPaid…` fail without the fix: "…is ready and accepts", "…is ready and thanks" and "…has enough". The script exits with 0.
