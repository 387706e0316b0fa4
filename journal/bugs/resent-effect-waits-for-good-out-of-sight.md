# A resent effect waits for good, out of sight

- **Found by** a tester.
- **How it shows:** After a deploy has renamed an effect, `dead-letters resend` takes its letter, and the effect neither runs nor fails.
- **Cause:** An effect that cannot be read waits for other code without a limit, and a resend ended that wait only for messages.
- **Fix:** A resent effect is marked. Each run that cannot start counts as an attempt, so it becomes a new letter after five.
- **Cost:** A host of 0.4.0 passes over the mark.
- **Test:** `DeadLettersTest`.

## Still open

If the type has gained `onEffect` since the letter was made, the effect still waits, since that hook reads the same input.
