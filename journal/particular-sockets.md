# Admitting sockets, and sending to one

## The problem

An object could only broadcast. Sockets end at the edge, and an owner knows lanes, not sockets. That is what lets a socket outlive a
failover and a room hold 50,000, so we wanted to keep it.

## Decisions

We weighed the alternatives below without building them.

- **A socket's id starts with 16 bits of a hash of its lane.** The owner sends a message only to subscribed lanes with that hash. A table of
  sockets at the owner would have to be rebuilt after each failover, and would lag behind a socket's first call. Sending to all lanes
  would make each whisper cost as much as an event.
- **Messages are not stored.** They pass the output gate like a reply, so none tells of a turn that was not saved, but a failover may lose
  one. Storing them would need a numbered stream for each socket, which outlives no socket. Events already do that job.
- **A socket that may have missed a message is told so.** Within a subscription the owner numbers its messages, and the edge sees a gap. Between two subscriptions
  anything may be lost, so the edge tells all its sockets, if the object has ever sent to one. That is a row which is written once. A saved count of messages would spare
  quiet sockets the frame, but would add a write to each turn that sends, and would still be too coarse for a room on several lanes. To close the sockets would break
  the promise that they outlive a failover.
- **Admission is the socket's first call.** So it has a key, is resent through a failover, and takes effect once, with no new protocol. It costs a
  commit for each socket, and only for types that have the hook.
- **A read-only method may not ask which socket calls.** Edges let identical reads share one run, so any answer would be wrong for most of them.
- **A refusal is a frame.** We first meant to answer the upgrade with 409. A browser cannot read that, and the TypeScript client would have
  reconnected for ever. Refusing and closing now look alike: one frame with the object's code, and close code 4409.
- **A rejection's code and data travel in the bytes that held its text**, behind a byte that no UTF-8 has. Those bytes are what a shard keeps under
  an idempotency key, so repeats get them too, and stored results needed no new format.
