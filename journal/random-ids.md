# A random id is a keyed hash of its turn's key

## The problem

A turn runs again after each call of another object. A turn that passed `UUID.randomUUID()` to a call therefore failed, and with independent calls each attempt left its change behind. A new user met this in the first hour.

## The options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Keep the ids in the `CallJournal`, as `now()` does | The journal is in memory, and an aborted transaction starts a new one. After a failover the retry would pass another id to an independent call, which would then apply twice |
| Hash the turn's idempotency key | A client chooses that key, and could work out a secret link before it exists |
| Store a random seed before the first independent call | Sound, but there is a different record for a client's call, an alarm, a message and a hook, and every message would grow by 16 bytes |
| A secret in each object's state | A read cannot write it, a cold turn has to load it, and a failover may lose it together with the first turn that used it |
| An HMAC of the turn's key, under one secret in the cluster's map | Chosen. Nothing is stored for a turn, and a turn that draws no id pays nothing |

Ids are unique because a key takes effect at most once, for ever. The calling object's name is hashed too. A call within a transaction leaves no record under its key, and a client can work that key out, so it could otherwise have drawn the same ids again.

An alarm has no key until it makes an independent call. Its name and time would not do, since an alarm may be set for the same time twice. So it draws a spare key, and that is the one which gets saved. Its callees are given what their keys will be from then on.

## What is left

Before the third format the map has no secret, and each process uses its own, so ids do not yet repeat across a failover. Whoever can read the secret, as any node but [an edge](bugs/edge-knows-the-secret-behind-random-ids.md) can, can predict the ids of a key that it knows.

## Internal methods

`@Internal` is checked by the host, which alone knows the code, and an edge cannot give a call an origin. The list of methods in `unknown_method` leaves them out, so the answer is the same as for a method that does not exist.
