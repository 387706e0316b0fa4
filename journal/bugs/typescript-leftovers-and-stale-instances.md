# What a TypeScript turn leaves in its process

All of these were found on three real nodes.

## A kept instance missed the turns of a batch

A worker keeps an instance whose constructor has used the host, as `sql.migrate` does. A class goes into batches if the build sees no plain field, and a batch constructs its own instances.
A field of the type `Cell<T>` that wraps a cell with a cache passed for durable. After a batch, the next single call ran on the kept instance, and wrote its old total plus one. Of 1,230 acknowledged additions, 46 remained.

A stricter build would not do, since a cache can hide in a closure, a decorator or a `WeakMap`. The host now gives up the kept instance whenever a turn takes over a batch's run.

## Cancelled timers broke packages for good

Every timer of a turn was cancelled at its end, also those that a package had set for a module's state.

- lru-cache saves its reading of the clock, and forgets it by a timer of 1 ms with `unref()`. Its clock stood still, so entries never expired. Such timers now stay, and those that are due run before the next turn.
- A turn failed while a task of a module's p-limit slept. The slot was never freed, and every later call that used it failed with "awaits something that can never happen", whatever its object.
  A process that has cancelled a timer now ends when a turn is stuck, so the call can be repeated in another.

Replacing the process after each cancelled timer would be simpler, and was not tried: a `Promise.race` with a timeout that nobody clears would then cost a process for each call.
That left a package misled if it needed a cancelled timer and did not wait for it. So a turn that leaves a timer now fails, and its process is replaced, which also made the rule for stuck turns needless. Such a `Promise.race` fails too: nothing shows whether a timer is still needed, and its author can clear it.

## A loop after `crypto` failed another object

Node does not list work of its thread pool among the open resources. The callback of a `pbkdf2` that nobody awaited ran in another object's turn, looped, and that call failed after 5 s.
The guard's thread now kills a process that stays in one callback of an ended turn for half a second. [A later fix](leftover-callbacks-fail-another-objects-turn.md) added chains of short callbacks, and plain promises.
