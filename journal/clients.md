# Clients

## The problem

The HTTP interface is safe only if its caller makes a key, keeps that key across retries, moves to another edge, resumes
its socket with `after`, and remembers whether any attempt may have been applied. Every user would have to get all of that
right. So the project has two clients, written to the same rules. These are decisions of design, made by argument and
checked by tests. Nothing here was chosen by measuring speed.

## When is a call "refused"?

An edge's `applied: "no"` speaks of one attempt. The tempting mistake is to pass on the last attempt's error: a call whose
first answer was lost, and whose retries all met overload, would then be reported as refused although it was applied.
So the clients remember doubt across attempts.

Three options for what may clear that doubt:

1. **Only a success.** This is safe, but a seat that was "already taken" during a failover would be reported as unknown,
   and repeating the call could never give anything but the same rejection.
2. **A success or a rejection.** Both are stored under the key, so either proves what became of every attempt. We chose this.
3. **Also `object_failed`,** as the edge does for its own resends. But a quarantined object gives that code without
   running the turn, and a client cannot tell the two cases apart. We left it out.

A failure to connect counts as "not applied" where the platform reveals it: in Java and in Node, but not in a browser.

The first version retried until the very deadline. A test failed by chance when its last retry began a moment before that, and was
cut short: a call that had never got a connection was reported as unknown. That is safe, but needlessly vague. Now no retry begins in
the last second, or in the last quarter of a shorter time.

## Choosing an edge

- **Round robin** would send most calls to far regions.
- **Avoiding a failed edge for a while** risks real calls on it each time that the while is over. With a frozen edge, each
  of those would wait for 12 s.
- **Staying with the edge that works, and probing nearer ones in the background,** risks no call. We chose this.

Overload does not move a client. It usually belongs to the object, and moving would only spread a flood to every edge.

## A wrong clock

A UUIDv7 from a laptop whose clock is hours behind is refused as expired, so every write from it would fail. When a key that
the client has just made is refused so, and no attempt is in doubt, the client changes for good to keys without a time.
Those cost the cluster a lookup, but work.

## What browsers lack

A page cannot send a WebSocket ping, so it could not tell a quiet room from a frozen edge. The edge now answers a
`{"t":"ping"}` frame. Nor can a page read why an upgrade failed, so a misspelt type would be retried for ever. After a
failed upgrade the client therefore reads a method that cannot exist, and takes any lasting error but `unknown_method` as
the reason.

## Calls go over HTTP

Calls on a socket are applied in the order sent, but only those that are applied at all. If the first is refused as
overload and the second is not, an automatic retry reverses them. A client that retries therefore cannot offer that order
without sending one call at a time, which a caller can do over HTTP just as well. So sockets carry only events and presence.

## How they are tested

Scripted edges give each sequence of failures on demand. `ClientsTest` then has each client post to a chat and listen to it
on a real cluster, while its edge is killed, the owner is killed, and the remaining edges are frozen in turn. Every post must
be applied once, and be heard under the number that its caller was given.

## Bytes that the JDK loses

Torture's seed 4 once saw event 1171 with the data of event 1683, followed by event 1684. Each of those frames had 64 bytes, so exactly 32 KiB were missing from the stream, from the middle of one frame to
the middle of another. The edge only ever writes whole frames. It happened on a socket that had just opened and was being sent a backlog.

We reproduced it without any of Tenure: a server of ten lines answered the upgrade and wrote 256 KB of frames within half a millisecond. The WebSocket client of JDK 25.0.3 went wrong on 88 of 15,805 connections, and the five
that we printed had each lost 512 frames. When one read fills several buffers, it queues them one by one, while another thread may already be taking that queue over for the WebSocket.

So the fault was in torture's client, but our own Java client uses the same class, and would have handed its user that event. Checking the numbers would not have helped, since the gap shows only at the next one.

| Option | Verdict |
|---|---|
| Another WebSocket library in the Java client | A large dependency, and no help to others who use the JDK's |
| The edge always pauses after an upgrade | Slows every client, and no pause is long enough on a busy machine |
| The edge waits for the client's first frame, if the client asks for that (`StartGate`) | Chosen. It costs those clients one round trip to their edge |

That left every other user of the JDK's client exposed, so [the edge now waits without being asked](bugs/jdk-socket-gets-a-wrong-event.md). The earlier tests missed it because it needs a read of more than one buffer at the very moment of the upgrade.
