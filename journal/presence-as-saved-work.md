# A change of presence that fails is saved work

## The problem

`PresenceHook` halved a batch that had failed, learnt safe sizes, and passed the independent calls of a failed turn on to its parts. Three wrong results outlasted several repairs:

- Another object's call overtook a `first` change that was calling, and the change then erased that call's write.
- An id for which the hook threw was lost.
- The parts of a batch repeated an independent call whose arguments differed, or took a new one for a repeat.

All three came from one rule: a turn that stood for many sockets, or had to precede all others, could do what cannot be rolled back or wait for others.

## The design

| Turn | May | If it fails |
|---|---|---|
| `first` | send, but not call | It is a dead letter. If it has called, the object runs no code |
| a batch | make calls that are part of its turn | It has left no trace, and its ids are told one at a time |
| one socket's change | make any call, under a key of its own | It is saved, tried again, and in the end a dead letter |

All three are `TurnPlan`s, as the hooks of messages and effects are, and use their backoff and their dead letters. `TurnRunner` and `WoundWait` no longer know of presence.
`SocketRoll` keeps who is open and who has been told, and a change is a difference between the two. So changes add up although one socket's change may pass another's.

In the simulation, 50,000 joins take fewer than 60 commits (`PresenceLettersTest`).

## What else was considered

None of these was built.

- **Every change as a message in the outbox.** That costs each batch further commits and a round trip. It also buys nothing while the hook succeeds: a change that outlives its owner must not be told after the next `first`, whose sockets it would contradict, and it cannot be told before it, since it may call. So a change is saved only once it has failed, in the commit of that failure, and the next owner makes it a dead letter.
- **No calls from the hook at all.** That is the simplest, but breaks programs whose results are certain.
- **Calls in `first`, while the older call waits or fails.** One of the two must give way if the hook calls the object that woke it. To abort the older call [opened rooms without end](bugs/call-overtakes-the-first-presence.md), and to fail it would make a program fail only when its room happens to be dormant.
- **A whole batch under one key.** A hook that calls for each socket then exceeds a turn's 100 calls in every attempt. Any size that avoids this is a guess.
- **A `first` change that is retried after a throw.** The object's calls would wait for the retries in every activation, or be erased by them.
- **A dead letter for a `first` change that calls.** The object would go on with its stale sockets, and an upgraded program would give wrong answers with only a line in the log.

## What it costs

A hook that calls independently gets one turn for each socket, even if it makes only one such call for a whole batch. With a call of 1.7 s, 200 joins take about six minutes. The host warns of that, and a message in place of the call cures it.
A batch that fails is run once in vain.
