# A stopped turn left a class unusable until the host restarted

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/stopped-turn-breaks-its-type-for-good.js`, a stopped turn's `catch` block was the first to use an enum. From then on every
object of the type got 500 with `NoClassDefFoundError`.

## Cause

The stop check threw inside the enum's initialiser, and the JVM never runs a failed initialiser again.

## Fix

The [grace period](stopped-turn-gets-others-quarantined.md) lets such an initialiser finish. If one is cut short all the same, by a stop, an
overflow or a lack of memory, the next turn that needs the class gets a retryable error, and the host loads the jars afresh
(`BrokenClasses`, `CodeRepair`). An initialiser that throws for a reason of its own still just fails its calls.

## Cost

That of the reload, at most once a minute.

## Tests

`AftermathTest.stoppedTurnIsTheFirstToUseAClass_othersCanUseIt`, which fails without the fix. The script passes.
