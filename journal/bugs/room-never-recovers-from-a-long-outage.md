# A room's calls never recovered from a long outage

It was found by tracing the waits of [the crossed run](../cold-hosts.md). It lost nothing, and gave no wrong answer.

## How it showed

After `last-copy`, nearly all waits over 10 s were for rooms. One socket got its room's events from a second after the outage, and calls over HTTP were served too. But each of its own calls timed out after 10 s, for twelve seconds more.

## Cause

A lane resends all of a room's unanswered calls in order, and after an outage of ten seconds those are of every age. The oldest has no time left, and the host drops it. That ends the subscription, so that no later call overtakes a resend, and voids all calls behind it.
By the time that the room has subscribed again, the next call has no time left. This went on until there was a gap between two calls that was longer than two round trips, or than the host's delay. With a call every 20 ms it never ended, in a cluster that was perfectly well.

## Options

| Option | What became of it |
|---|---|
| The host drops an expired call and goes on | Not built. If its answer were lost, the edge could resend that call behind later ones. Only clocks would prevent that |
| The edge resends no call with under half a second left | Not built. A host that is a second behind would still drop the oldest |
| **Once calls expire, the edge resends only those with half of their time left** | Kept, in `SocketCalls`. The others get their time-out early, and may be retried under their keys |

## Tests

`SocketAfterOutageTest` calls through an outage of 12 s. Without the fix the calls that came after it timed out, in each of three seeds. It also demands that an outage of 6 s fails no call.
