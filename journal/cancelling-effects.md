# Cancelling an effect marks its row

## The problem

After a user's own `cancel` method had run, 275 of 300 tokens still reached the client, and the model sent all of them.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Interrupt the thread from the turn | The turn may be rolled back or run again, and the next owner would start the effect afresh |
| Delete the effect's row | `onEffect` would not run, and an effect that ended at that moment would be removed twice |
| A row of its own for each cancelled key | A key that matches no effect leaves a row that somebody has to sweep, and the turn cannot say whether it cancelled anything |
| A flag in the effect's own row | Chosen. It is an ordinary write, so transactions, moves and backups carry it, and it goes with the effect |

The price is that a cancelling turn reads the object's whole outbox once, since rows are found by number and not by key. That is usually a few rows.

The owner interrupts the thread when it sends the commit, not when that is durable. If the commit is lost, so is the owner, and an effect may run more than once anyway.
With regions 80 ms apart, a mock model saw the connection close 16, 9 and 9 ms after the client began its call, which was answered after 98, 92 and 92 ms. No piece followed the answer.

An effect may have returned while its hook still waits behind the cancelling turn. It is reported as cancelled, so that `true` from `cancelEffect` always means the same.

`deleteObject()` used to drop all of its turn's earlier writes, which would have undone a cancellation just before it. It now keeps those to lasting rows.
