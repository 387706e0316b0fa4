# Streamed responses

## The problem

A model's answer could reach a client only over a WebSocket, and a download ended at 16 MiB. Most chat clients expect a `POST` whose response is a stream.

## What carries the body

| Option | Against |
|---|---|
| A turn that stays open while it streams | The object serves nobody else meanwhile, and its output would leave before its commit |
| The object's events, for an effect's output too | Every socket sees one client's answer. Each piece costs a commit. Only 4,096 events are kept, and nothing slows the writer for one slow reader |
| A call that the host holds until there is more | Admission takes a long call for overload, and every timeout on the way needs an exception |
| **A seat in the room, with direct messages down and credit up** | The body cannot outlive its owner |

No single form does everything, so there are two on the same seat. An effect's body has back-pressure and is never stored. A stream of events is durable and resumes, as a socket's does.

An effect's response is broken off at a failover, and not continued. The new owner's run would repeat the step that was under way, and a model does not give the same words twice. Bytes that a client has read cannot be taken back.
For the same reason the end of the body waits for `onEffect`: a client that has read a whole answer can rely on its being saved.

Each piece is the output of a turn that runs no code, so the output gate orders it behind every earlier commit, and a replaced owner sends none. Credit is an offset, so a repeated call does no harm, and it doubles as the reader's sign of life.
The host creates the stream when the handler's turn commits. An effect that ends before the edge has its seat is therefore still read whole.

## Figures

One run on `dev`, without distance, on three cores of a busy machine. The effect is in TypeScript, and the client is at another region's edge.

| | Milliseconds |
|---|--:|
| One line: its first byte; the end of the body (medians of 200) | 22; 26 |
| 1,000 and 20,000 awaited writes of 100 bytes | 490 and 6,040 |
| 10 MB and 200 MB, in writes of 100 kB | 160 and 2,460 |
| An event, from its call to the stream (median of 300) | 6.8 |
| Catching up with 4,000 events of 100 bytes; with 400 of 100 kB | 111; 498 |

The first byte waits for the handler's commit, and for the turn in which the outbox reads the effect, as any effect does.

## What failed

Credit arrives in a turn, and at first it queued the next piece's turn from within that one. The object's queue is not made for that, and the host halted. It happened only when the effect had written before the credit came.
