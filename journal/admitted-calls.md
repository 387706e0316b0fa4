# Admitted bugs of calls, presence and keys

| Item | Outcome |
|---|---|
| An independent call that passes `now()` applies again | [Fixed](bugs/independent-call-that-passes-the-time-applies-twice.md), but for three cases, which have expected failures |
| An alarm that is cleared and set to the same time repeats its calls | [Fixed](bugs/alarm-set-to-the-same-time-charges-twice.md#clearing-it-first) within one call. Two calls of one turn have an expected failure. In two turns it is another alarm |
| A hook that has thrown runs its failed independent calls again | [Fixed](bugs/hooks-callee-applies-a-rejected-independent-call.md) where only its callee had thrown. The rest is cleared: a failed call has applied nothing, and its own calls keep their keys, so nothing applies twice. [Otherwise the hook would fail for ever](bugs/hook-never-gets-over-a-failed-call.md) |
| A retry after the restore of a backup by 0.3.0 applies twice | [Fixed](bugs/restore-charges-twice-with-random-id.md). It is refused |
| `onPresence` loses its batch | [Fixed](bugs/presence-timeout-loses-a-batch.md) |
| A full outbox repeats the independent call of `onPresence` | [Fixed](bugs/full-outbox-repeats-a-presence-hooks-independent-call.md) |
| Code runs before the `first` change of presence | Fixed for most [calls](bugs/call-overtakes-the-first-presence.md) and [hooks](bugs/handed-over-room-skips-the-first-presence.md) |
| An alarm that the last owner left half done runs before the `first` change | Cleared by reading. The outcome is that of an alarm which finished just before the failover. After `first` it would find other state, and its independent calls would be new |
| A call that was announced but never sent shifts the numbers in a retry | Cleared by reading. The turn has made two like calls, and the one that timed out may apply. No third number is used, which `tickets.pml` checks |
| A token without a scope applies twice | [Fixed](bugs/retry-with-a-scopeless-token-applies-twice.md) within the key window |
| A stranger gets the first response if the handler writes first | [Fixed](bugs/writing-call-shows-a-stranger-the-first-response.md), but for an independent call and for a refusal with 2xx, which have expected failures |
| A recognised repeat gets `key_expired` | [Fixed](bugs/repeat-gets-an-id-that-was-never-saved.md) |
| A new client's repeat gets `key_reused` | [Fixed](bugs/new-clients-repeat-gets-key-reused.md) where the repeat reaches a new edge before format 4 |
| `object_failed` instead of `key_expired` | [Fixed](bugs/late-retry-of-a-half-done-call-is-a-500.md) |
| 300 alarms that call one object take minutes | [Fixed](bugs/alarms-that-call-one-object-wait-for-minutes.md) |
| Alarms that never throw get a higher `attempt()` | Cleared by reading. A call's uncaught timeout is a failed turn, and programs give up by that count. The manual now says so |
| A key of format 1 in another spelling applies again | [Fixed later](bugs/old-key-in-another-spelling-applies-again.md). No further fix was tried |
| A keyed read settles an unused name's home | [Open](bugs/read-of-an-unused-name-fixes-its-home.md). No further fix was tried |
| A delayed call runs after its 504 | [Open](bugs/dropped-call-runs-later.md#what-is-left). The 504 says truly that it may apply. No further fix was tried |
