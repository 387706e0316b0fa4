# Raw sockets, and instances that are kept

## The problem

A trial as a new user ported tldraw's sync server, and found three things in the way. An object could not take a plain WebSocket message. The library's timer was cancelled, so ten shapes were stored and one was shown. And ten busy rooms were built 143 times in 15 s, because a run that lacks state is thrown away with its instance.

Two demands pull against each other. A socket should outlive a failover if it has missed nothing. But a message that changes nothing should cost no commit, and then no later owner can know what was sent for it.

## The rule

The raw sockets of one room on one lane form a *stream*. The owner numbers the batches that it sends on each stream. Under each new subscription the lane first says how far it has got, and the owner ends the stream if that is not far enough.

| A turn that sends | Saves |
|---|---|
| commits anyway | the place of every stream, in one row of that commit |
| does not commit, and all that it sends travels in its own reply | nothing. If the reply is lost, the message is in doubt and its socket closes. Nobody has seen anything of the turn, so it might as well not have run |
| does not commit, and sends to another lane | a mark that the places are unrecorded, unless that is there. The next owner ends all streams if it finds the mark. It is taken away once such turns have paused |
| is a callee's step | the mark, in the step. A later owner may commit the step's writes without having its frames |

Messages have no keys. One that may have run is never sent again, and its socket closes. A message that fails marks its socket as closed in the same commit, so those behind it in the queue do not apply.

`testing/models/raw-sockets.pml` was written before the code. Its 250,000 states hold, and it breaks without each of five rules. Two of those were not in the first sketch: a place needs the owner's epoch, because a new owner counts on from the saved number and reuses unsaved ones; and the own lane's batch must be in the reply, or the reply can arrive without it.

## What else was considered

None of these was built.

| Option | Price |
|---|---|
| Close every raw socket at each failover | It is what Durable Objects do, and the simplest. Every idle client would reconnect for each deploy and move |
| Keys for messages, and resending | A record for each message, so each would commit. The answers would have to be stored too |
| Save a number with each turn that sends | A cursor's movement would cost a commit and a round trip |
| Numbers for each socket | Only those who missed something would close, but a broadcast would write a row for each socket |
| Have the lanes tell a new owner what the old one had said | It needs all of them back before any may go on |
| The socket's ids in memory, as for presence | `openSockets()` and attachments would not be rolled back with a turn, and a lost edge's sockets would never reach `onSocketClose` |

The mark is a compromise with the demand for no commit: a burst of broadcasts that change nothing costs two. The pause before it is taken away doubles from 1 s to 64 s, so traffic at any steady pace soon costs none. Meanwhile even a planned move closes the room's sockets. Saving the places at an orderly release would mend that.

## Kept instances

- **Every turn may wait,** so it runs on a side thread from its start. That is probably why such a turn costs about twice an ordinary one in Java. In TypeScript it costs four times as much, since it also runs in no batch. Starting on the loop and leaving it the thread at the first miss would save that, but needs a change in the watchdog.
- **A rejection that has changed nothing keeps the instance.** Otherwise any stranger whom `onConnect` refuses, or any call with a wrong argument, would close all of a room's sockets.
- **The host keeps timers' times, and the code keeps their callbacks.** So both languages share one schedule, and tests control it. Keeping Node's own timers and delaying their callbacks would have needed its private fields.
- **TypeScript's instances get processes outside the pool.** In the pool, another type's endless loop would end them. These processes keep their priority in a slow turn. At first they did not, so a room whose first turn took over 0.6 s would have ended its own process each time. Reading found that, after the same fault had shown with large Yjs documents.
- **A call of another object still replaces the instance,** because calls work by running the turn again. In a socket's turn or a timer's that could never succeed, so it fails at once and says why.

## What a tester found

Order, once and the absence of gaps held through moves, deploys, kills and pauses. These did not:

- A timer outlived the rejection of the turn that had set it, and wrote. Setting or clearing one now counts as a change.
- A read-only method could write by way of a timer. It may no longer leave one.
- The older `closeSocket` closed a raw socket only at its edge, so its later messages still applied.
- An operator's deletion or restore changed the state under open sockets. They now close.
- An older jar's public `onText` silently became the hook. Such a jar is now refused.
- A far timer was dropped when its object slept, although it had sockets.

A method still cannot await a timer of an earlier turn. Running that callback within the later turn would give it that turn's rights.

## What it costs

A raw message has no JSON to parse, no key and no record of one. In their place it reads its socket's row and writes that of the streams.

The aim was at most a tenth more than a call. By the medians it is met, with one exception, but the rounds differ by more than that: single pairs for small messages were up to 26% dearer.

At first a TypeScript turn that asked for `openSockets()` missed that threefold, because it could not run in a batch: it took 313, 281 and 179 µs, where a call that emits took 93, 87 and 76. The list is now one of the turn's inputs, as small cells are, for up to 120 sockets.
In `bench/raw`, on three busy cores, such a message then took 104, 66 and 83 µs, and the call 104, 46 and 77. That is 1.07 times by the medians. `attachmentOf` still costs a trip, since nobody knows beforehand which socket a turn will ask about.

## How it was checked

- `RawSocketsTest` runs a storm of faults in the simulation, and passed 600 seeds. Ten rules were each taken out of the code, some of them together, and the tests that stand for them failed.
- The check from outside has the fault `raw-sockets`. One run on three cores, with `--rate 100 --objects 300`, kept all 1,577 of its checks over 10,000 writes and 122,000 deliveries.
- In `examples/tldraw`, five Chromium pages drew 1,192 shapes through six kills of the owner. All five and a newcomer had every shape. Each page opened seven sockets, so the room was built once for each owner.
