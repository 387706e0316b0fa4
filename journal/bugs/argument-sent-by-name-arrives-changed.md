# Arguments of a method that was called by its name got no check

## How it showed

An independent review found it. `send("index", Map.of("byName", sorted))` lost the map's comparator, though `send(Office::index, sorted)` was refused.

## Cause

Only a method reference led to the types of the parameters.

## Fix

If the sender names the receiver's class, or its jars have a type of that name, the method is looked up in it, and the same check is made. Otherwise each argument and each of its
elements is checked as if its own class had been declared, which finds comparators, and subclasses in its members.

At first the jars were not searched. With `object("office", name)`, a subclass that adds no member then arrived as its parent. A type that only another host's jars have declares other classes than the sender's,
and gets what the JSON says.

## Cost

A sorted collection with a comparator, sent to a type that the sender's jars lack, is refused even if the receiver would take it as a list. Copy it first.
Such arguments are encoded once more.

## Tests

`OutgoingValuesTest.messageByNameThatWouldArriveAsSomethingElse_failsItsTurn`, which fails without the fix.
`subclassWithoutMembersForATypeThatIsOnlyNamed_failsItsTurn` was expected to fail until the jars were searched. There is no script.
