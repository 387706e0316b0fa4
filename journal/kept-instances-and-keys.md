# Kept instances, rollbacks and strangers' keys

## The problem

Testers showed eleven bugs with one cause. Four classes each said what a change is, and they disagreed about timers, derived counts and a room's copy of its document. `SenderCheck` also ran a handler in order to roll it back, which a kept instance cannot undo.

## The design

**A turn has one mark.** `GuardedState` sets it for every write, send and broken rule, and so do timers, SQL and an edit that a room's code sees. Derived counts and a constructor's timers do not. `TurnRunner.instanceOutlives` lets an instance outlive a turn that is not saved only if its code has not run, or has refused without the mark. A kept callee always prepares, so it hears every abort.

**A used key never runs code.** A repeat that may be a stranger's gets the first status if that was a success, and otherwise `key_expired`. The ids of a guessable key follow from a fingerprint of the whole request, so a refusal shows nobody else's. A half-done record keeps that fingerprint from format 6 on. Before that, a turn starts again with the plain key at its first independent call, since an older host may get its retry.

## A forgery that gets 200

A delivery that only adds to a field, and a forgery that is answered with 200, leave the same trace in a host: none. The first must use up its key, and the second must not.

| Option | Verdict |
|---|---|
| Every success of a kept instance uses up its key | A stranger can block any webhook whose handler is polite |
| Only the mark does | Built first. The second order of a batch applied twice, and a tester's script showed that |
| A success does while a timer waits | A guess. It fails a room that ticks, and misses a field that a method saves |
| End the instance after such a run | A stranger can close every socket |
| Run it on a scratch instance first | The answer may rest on the kept one's fields |
| Compare the fields before and after | Chosen |

The first comparison took what it could not reach for unchanged, and so could still apply a repeat twice. Now a snapshot either proves that the fields are as before, or the key is used up. It is taken only for a writing request under a guessable key, and for a writing call in a transaction, whose root may have such a key.

Java's snapshot reads the application's classes by reflection, and the JDK's collections by their methods. TypeScript's reads `#fields` through the engine's inspector. A class with a decorator has none left, since the compiler turns them into `WeakMap`s. We learnt that from a failing script, and now note those maps while the constructor runs.

## Why no design serves a run whose fields cannot be seen

Take a kept instance with some state that the host cannot read, such as a native buffer or a closure of an old bundle's worker. Two handlers get the same two requests under one key. They have the same body and differ in a header, whose meaning only the handler knows.

| | First request | Second request |
|---|---|---|
| A polite handler | is forged. It changes nothing, and gets 200 | is the delivery, and has to run |
| A handler that batches | is the delivery. It adds to the hidden state, and gets 200 | is its repeat, signed afresh, and must not apply |

Up to the second request, the host sees the same in both, also if later turns save what the batch holds. So it has to treat both alike, and has these ways:

| The host | The polite handler | The one that batches |
|---|---|---|
| does not run it | is blocked | is right |
| runs it | is right | applies twice |
| ends the instance, and then runs it | is right, but a stranger closes every socket | applies twice if a turn in between has saved the batch |
| runs it, and keeps the run only if it writes | is blocked if it only adds to a field | applies twice if the second order fills the batch, and otherwise has the order twice in memory unless the instance ends |

A trial on a scratch instance is the last row again, since a new instance may write where the kept one does not. So the choice is between a delivery that is blocked and one that applies twice, and we take the first. The handler's author can remove the doubt with a status of 400 or above, which is the usual answer to a wrong signature.
The host can only see more. A higher limit than 10,000 values would let any stranger spend that much of a host's time twice in each request.

## What is left

- If the fields hold over 10,000 values, a JavaScript function or an object that cannot be read, a forgery that is answered below 400 uses up its key. The same goes for a bundle of 0.4.0, whose worker takes no snapshot. No host can do better without seeing the fields, since the two requests are then alike in all that it can see. A refusal with 400 or above is always safe. `KeptInstanceModelTest` has the expected failure.
- Static fields and a module's variables are not compared. They belong to no instance.
- A field that a run changes before it throws `Rejected` stays changed. Ending the instance whenever a snapshot proves nothing would let any refused client close a large room's sockets.
