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

## What is open

If one jar has a member where another has only a getter of that name, a receiver with the getter skips the member, and goes by its own getter. Before the fix, it refused every message with such a value.
`checks/defects/message-loses-a-member-named-like-a-getter.js` shows that, and is expected to fail in its case `added` only.

Two fixes were considered, and neither was built. The receiver could compare the skipped member with its getter's result, but it would then drop a message whose getter reads the clock, with no change of jar.
The sender could leave such getters out, but it cannot tell them from the members of a class that is read through a builder.

An argument whose alias or any-setter does take a getter's result arrives changed, as it did before. Its reader cannot tell that from a member that an older jar sent under that name, and we broke one of the two with each choice.
A result goes the other way, and skips such a member. `@JsonIgnore` on the getter avoids all of these.

## Tests

`WellTypedMessagesTest` fails without the fix. `checks/defects/well-typed-message-is-dropped.js` shows it on real processes.
`ChangedJarMessagesTest` sent a null by method reference, and demanded that later messages do not wait for it. It now sends that null by name, with the same demand.
