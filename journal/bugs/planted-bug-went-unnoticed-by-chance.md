# A planted bug went unnoticed by chance

Found by two runs of the whole suite on a busy machine.

## How it showed

`PlantedBugsTest` failed for `message-applied-again`: torture named no broken promise.

## Cause

The bug does harm only if the crash finds a message applied, and still in its outbox. Both failed runs ended without the 45 s for which an audit with complaints waits, so no payment was doubled. Payments come only while the clients call. Eight runs share one JVM there, so the likely cause is that the clients were starved or refused for a moment before the crash. That was not reproduced: two runs on two cores both caught the bug.

The audit also dropped all other complaints when one account could not be read.

## Fix

Three pairs of objects answer each other's messages with no client (`Rallies`). They start last, so every other load keeps its seed. A doubled payment is reported even beside an account that cannot be read.

## Cost

About thirty more messages a second in each torture run.

## Tests

With the payers taken out, and the bug planted, two of the three rallies reported a doubled message.
