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
If a message by method reference would still be refused by its own method, and the sender has no `onUndelivered`, the sending turn fails and says why.

## Cost

Such a turn, as with a null argument or a record whose annotations leave a member out, used to commit and lose its message. An alarm or a hook that does so now fails until its code is mended.
A message by name that does not fit is still sent, and then comes back or is dropped, since the receiver may have another jar.

## Bugs of the fix

A second tester showed that a member was skipped if it had a getter's name, although a `@JsonAlias` or a `@JsonAnySetter` would have taken it. Those now win in arguments, as they did before.
At first they won in results and `Json.as` too, where a third tester showed that they then took in a getter's result (`result-takes-in-a-getters-value`). That was undone.
The fix had also let a message by method reference lack members, so a record whose annotations hid them all arrived as zeros. That was undone, and such a turn fails.

## What stayed open

A receiver skipped a member that the sender's jar had made real, if its own class had a getter of that name. And an alias or an any-setter took in a getter's result.
Both are fixed by [marking the getters' results](../getters-in-json.md), which also has the fixes that were rejected.

## Tests

`WellTypedMessagesTest` fails without the fix. `checks/defects/well-typed-message-is-dropped.js` shows it on real processes.
`ChangedJarMessagesTest` sent a null by method reference, and demanded that later messages do not wait for it. It now sends that null by name, with the same demand.
