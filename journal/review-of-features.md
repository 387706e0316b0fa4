# A review of where the new features meet

Messages, calls, effects, backups, expiring rows, waiting for admission, generated names and shared threads were written side by side. The lost writes of the past had hidden where two features met,
so somebody who had written none of this read it for such places. This page lists what was suspected. The reading is no proof: only the faults in the first table were confirmed by tests.

## Found

| Where | What | Told in |
|---|---|---|
| A full outbox and the turns that empty it | It stopped for good | [between-objects.md](between-objects.md#what-a-review-found) |
| A full outbox and calls | A 429 although the callee had applied | the same |
| Cycles and retries | `cycle` in place of the first answer | the same |
| Calls' keys and clients' keys | A client could replay an object's answer | the same |
| Outboxes and mixed jars | A failed message, or an effect that had never run, was dropped | the same, and [effects.md](effects.md#an-owner-with-another-jar) |
| Effects and a backup's hold | Effects were held too | [effects.md](effects.md#losing-the-lease) |

All six are in how an outbox or a call behaves at a limit or beside another jar. The storm in the simulation has crashes and partitions, but one jar, no backups and small outboxes.

## Cleared by reading

| Suspicion | Why not |
|---|---|
| A real result is hidden by an earlier refusal under its key | For an opaque key the mark is overwritten, and for a UUIDv7 the row. A newer family hides an older one, and an ordinary write deletes the row from the families |
| A lookup made before the real result still answers with the refusal | The real result is among the recent keys, and forgetting it makes every earlier lookup stale |
| Dropping a family brings an older value back | A family is dropped only once it is empty, every deletion reaches all families, and the drop waits for the flush |
| An inherited object sends, calls or starts an effect before its claim is committed | All three pass the output gate, which waits for the claim's batch |
| A deposed leader's early answer shows a lease that this host has since used | The host releases only after its claim was applied, and requires the leader to have applied that much |
| A message slips through a backup's hold after a failover | A new owner's first output waits for a batch's result, which carries the hold. A new leader voids the backup |
| A client chooses a key that equals a message's | Those contain spaces, and clients' keys may not |
| An edge with an old map gives a generated name a second home | The home follows from the name and the cluster's id alone. An unknown shard only makes the call wait |
| A client forges a generated name for a shard that does not exist | It needs the cluster's id, which only the admin interface shows |
| A probe that is answered in a voter's place commits something | JRaft counts only appends with entries, and the voter checks those itself |
| A socket's call overtakes its calls that wait for admission | Later frames join the wait, and nothing reads the socket while waiting calls proceed |
| A thread that has lost its loops to the watchdog runs one more task | Turns start only from tasks, a task is the last thing in a loop's pass, and the thread checks after each pass |
| The shared scratch buffer is overwritten under a parsed message | Frames are parsed without aliasing, and any holder's reference makes the buffer unavailable |

## Known and left

- A sender has at most 256 rounds open, so that many unreachable receivers do slow its others.
- A hook or an alarm that calls another object gets the same answer at every attempt. If that is a failure which it does not catch, it fails for ever.
