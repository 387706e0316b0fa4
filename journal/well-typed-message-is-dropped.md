# A message with arguments of the declared types was refused by its own jar, and dropped

A tester found it. Version d105f5d5 does the same.

## How it showed

`payee.send(Payer::takeAmount, new Amount(5))` debited the sender and never credited the receiver, if `Amount` had a getter such as `isZero()` and the sender had no `onUndelivered`.
So did an infinite `double`, and a variant [that lost its name](annotated-variant-loses-its-name.md).

## Cause

Objects write their arguments with getters' results, and NaN and the infinities as strings. They were read like a client's, which may have neither.
The sender even noticed that its own jar would refuse the message, but only marked it so that it would not wait for another jar.

## Fix

What another object has written is read as it is written: getters' results are skipped, as they are in a call's result, and those strings are taken. A client's arguments are as strict as before.
A message by method reference may also lack a member that its class leaves out. If its own method would still refuse it, and the sender has no `onUndelivered`, the sending turn fails and says why.

## Cost

Such a turn, as with a null argument, used to commit and lose its message. An alarm or a hook that does so now fails until its code is mended.
A member that a new jar has turned into a getter is skipped in older messages. A message by name that does not fit is still sent, and then comes back or is dropped, since the receiver may have another jar.

## Tests

`WellTypedMessagesTest` fails without the fix. `checks/defects/well-typed-message-is-dropped.js` shows it on real processes.
`ChangedJarMessagesTest` sent a null by method reference, and demanded that later messages do not wait for it. It now sends that null by name, with the same demand.
