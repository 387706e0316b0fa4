# Arguments of a method that was called by its name got no check

## How it showed

An independent review found it. `send("index", Map.of("byName", sorted))` lost the map's comparator, though `send(Office::index, sorted)` was refused.

## Cause

Only a method reference led to the types of the parameters.

## Fix

If the sender has the receiver's class, the method is looked up in it, and the same check is made. Otherwise each argument and each of its
elements is checked as if its own class had been declared, which finds comparators, and subclasses in its members.

One case is open. With `object("office", name)`, an argument or element whose class adds no member to the declared parent arrives as that parent.
The sender does not know the declared type, and refusing every subclass would refuse those that are declared as themselves. Name the receiver by its class.

## Cost

A sorted collection with a comparator, sent to a type that is only named, is refused even if the receiver would take it as a list. Copy it first.
Such arguments are encoded once more.

## Tests

`OutgoingValuesTest.messageByNameThatWouldArriveAsSomethingElse_failsItsTurn`, which fails without the fix.
`subclassWithoutMembersForATypeThatIsOnlyNamed_failsItsTurn_expectedToFail` shows what is open. There is no script.
