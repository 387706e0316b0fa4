# A named call applied again after its alarm had thrown

- **Found by** reading. The manual said so, but also promised that a named call applies once in all attempts.
- **How it showed:** An alarm charged a card by a named call, and then threw. Each further attempt charged it again.
- **Cause:** Each throw gave an alarm new keys, so that it would not get the same failures for ever.
- **Fix:** An alarm saves each named call before that leaves. It keeps its keys while one of them may have been applied, and its failed calls are then made again by a hook's rules. [The design](../named-calls.md#an-alarm-that-throws) has the other options.
- **Cost:** One commit for each named call of an alarm. An alarm that refunds a named charge and throws is no longer charged anew, and one that polls by a named call of a writing method keeps its first answer. Both have to set the alarm for another time and return. An alarm that is cancelled while half done leaves a small row until its name is used again.
- **Test:** `ThrowingAlarmTest`.
