# A client that names no generation can keep a lost history after a restore

This bug is still open.

## How it showed

By reading. A client resumes with only `?after=N`, where N is from the history that a restore has lost, and does so after `--reload-sockets-for` has passed. It is believed.

## Cause

A restored object uses the lost events' numbers again. So that client's request is, byte for byte, the request of one that has just read N from the restored object. Whatever an edge answers, it answers to both.

## Fix

None. Since the requests are the same, there are only two ways, and neither was built:

- **Reset both, for ever.** A client that answers a reset by reloading and opening a new socket could then never subscribe again, and a subscriber with no handler for resets would always fail. That
  harms every such client of a restored cluster for good, to protect the few that come back late, so we judged it the worse bug. An operator who knows the clients can choose it with a very long `--reload-sockets-for`.
- **Never use a number again,** by letting each object's events jump ahead in a restore, as epochs do. That would need no generation in any client. But the interface promises that `seq` counts from 1 without a gap.

Our own clients name their generation [from their first `hello` on](client-misses-the-reset-after-a-restore.md). They are exposed only with an `after` that the program has kept from before the restore, in a subscription that had never connected.

## Cost

None.

## Tests

`LostHistoryTest`, which is expected to fail.
