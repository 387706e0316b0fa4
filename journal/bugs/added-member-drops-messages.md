# Adding a member to a record dropped acknowledged messages

It was found by a tester of the operator's tools.

## How it showed

A record was both stored and sent, by an object without `onUndelivered`. The next jar added a member, which the documents allow. In the runbook's rolling restart, 268 of 536 acknowledged orders never arrived.
When all nodes stopped together, the new jar dropped 99 of the 101 messages that were waiting (`checks/defects/added-member-drops-messages.js`, without and with `--pending`).

The same tester then showed it for a record that is only stored. An old host took over an object that the new jar had written, and dropped all 20 messages to it (`checks/defects/older-jar-drops-messages.js`).

## Cause

Arguments from another object were read as strictly as a client's, so every member was required. And whatever a receiver's jar refused was recorded as the message's final failure, although the next host's jar might have taken it.
The same happened to an added constant, variant, parameter, method or type, and to a message whose receiver could not read a value that the newer jar had stored.

## Fix

- **An absent member is read as in a stored value**, in a message and in a call from another object. That covers a newer receiver, and a backup that is restored under a newer jar. Clients' arguments are as strict as before.
- **The sender tries the arguments on its own jar's method** (`ArgumentCheck`). If they do not fit, the mistake is the sender's, so the message is read strictly and fails at once, as before. A call by name that leaves out a member gets `bad_request` from the caller's host.
- **A message that fits its sender's jar, and has no hook to come back to, waits for a jar that fits it.** Its receiver records nothing, as when it is overloaded, so the rules for order and for copies are unchanged. It waits if the type or the method is missing,
  if the arguments or a stored value cannot be read, and if its turn ends because a callee's jar refuses a call or returns a result that this jar cannot read.
- **The wait ends a day after the message was sent.** No host can tell a rollback that will be undone from a member that is gone for good, and a channel must not stop for ever. The time counts from the sending, so a thousand such messages also take one day.

A sender that has the hook still gets the message back at once. Nothing is lost that way, and it is what the documents promised.
An effect's result and the arguments of an undelivered message reach their hooks as `Json`. `Json.as` already allowed absent members, as did a call's result and a kept answer, and a hook or an alarm that throws is tried again.

## Cost

- The sender reads each message's arguments once more, which runs the constructors of their records. So it does for a call by name.
- A message that no later jar fits holds up its channel for up to a day before it is dropped, and the sender's outbox may fill meanwhile. So does one whose turn gets a result that it can never read.
- `OutboxItem` and `Envelope` have two more fields each, about 9 bytes for a message. A message that d105f5d5 saved has neither: its members may be absent, and it does not wait.

## Tests

`ChangedJarMessagesTest`, and both scripts.

A callee whose jar cannot read its own state now ends its failure with "Another jar may succeed". A message whose turn throws that failure waits too, and has the callee run again in its next attempt.
`messageCallsAnObjectThatCannotReadItsState_itWaits` tests that later fix, and fails if the caller ignores those words. It does not test the first fix.

## What cannot be fixed

A turn's call is applied under one jar, and a further attempt under the next jar repeats it with an added member. Those are other arguments, so the call gets `key_reused`, and the message comes back or is logged and dropped. An alarm gets that in every attempt, unless it catches it.
The call has been applied without the member, and cannot be applied again. To take the repeat for the same call would tell the turn that the member had arrived. A test in `ChangedJarMessagesTest` shows this, and is expected to fail.
