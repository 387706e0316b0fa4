# A reader's token wrote through a timer

- **Found by** the author of timers, who admitted it.
- **How it showed:** A raw message from a token that may only read set a timer, whose turn could write.
- **Cause:** Every timer had all rights.
- **Fix:** Such a timer may only use raw sockets, until it can carry a writer's edit. `TimerRights` has the rule. Limiting it for good would drop the edits that writers add to the same batch.
- **Cost:** A reader's timer that writes now fails, which ends the instance, as a reader's message that writes does. What a reader has put into a field is still saved if a writer's turn or timer saves that field.
- **Test:** `InstanceTimersTest`.
