# A removed member strands messages and effects

- **Found by** a tester.
- **How it shows:** One message holds up its channel for a day, or an effect never ends: `removed-argument-blocks-all-later-messages`, `removed-member-strands-a-pending-effect`.
- **Cause:** The comparison took a removal for certain everywhere, while these readers refuse a member that they lack. They must, since they cannot tell it from one that newer code has added.
- **Fix:** The deploy refuses a message or an effect that loses a member, a constant or a variant. A TypeScript effect may still lose a member, which its reader accepts.
- **Cost:** Outside `dev`, such a removal needs a new name or `--forget`.
- **Test:** `RecordedShapesTest`.

## Still open

A rollback over an added argument is accepted, since it must stay possible under load. A message that has the argument then waits as [the manual](../../docs/messages.md#while-the-code-changes) says.
