# An older jar reads a newer jar's values

## The problem

A jar added `Optional<Integer> priority` to a record and wrote one value with an empty priority. After a rollback, every read of that value failed, and so did
`all()` of its map. The reader refused unknown members so that it could never erase one, but that made every rollback an outage.

## Options

| Option | Why not |
|---|---|
| Skip unknown members | The next `put` erases them |
| Carry them along into the replacement | It is a guess. `Money(2, "EUR")` replaced by `Cents(1)` would become one euro, and the elements of a list cannot be matched up at all |
| Leave empty members out when writing | A value with an added member would then also lack declared ones, which is how a rename is recognised |
| Let the reader take null, 0 and false for empty | It erases `Integer limit = 0`, and `enabled = false` in a class whose constructor says true. The stored bytes are the same |
| **The writer notes which members are unset** | Chosen. It costs about a byte for each such member |

Only the writer has the class, so only it can say that a member equals what it would be if it were absent. The notes follow the value. Version 0af4bc01 never reads past a value's
end, so it reads these bytes correctly, and the change does not have to wait for the cluster's format.

## Decisions within it

- **A partial copy cannot be stored anywhere.** Guarding only the key that it came from misses `done.put(id, open.get(id)); open.remove(id)`. So the reader remembers such
  instances by identity, and the writers of state, messages, calls and effects refuse them. Results and events may show them, since reading must work.
- **A call's result stays partial.** At first `done.put(id, open.call(Tasks::pop, id))` erased the member, which a test of real processes showed. Refusing such results would break reads across objects,
  so the callee ends the JSON with a space and a tab, and the caller treats every part of that result as a partial copy.
- **A rename is judged over the whole value**, and not for each record. One jar writes all of a value, so a member that has moved into a nested record is caught too.
- **A message is not read partially.** It is consumed, so reading it erases the member. Only an unknown null is skipped, and otherwise the message waits as before.
- **A plain class's member is unset only if it is empty.** A constructor's other values, such as today's date, may differ the next time.
- **A migration's old type must take the whole value**, since its result is a new value that nothing marks as partial.

## Singletons

The notes also name a value that was one of its class's constants. Recognising a constant by its contents would turn `new Marker()` into `Marker.NONE`. Only immutable constants count:
`cell("settings", Settings.DEFAULT)` followed by a change to what `get()` returned would otherwise change the constant for every object.

Sharing every immutable constant was too much. `Cart.EMPTY` held a `List.of()`, and a program that added to the list that `get()` returned now threw. So a constant with a collection is shared only if its class is built to have particular instances.
A class that is used like an enum is recognised by its contents when the note is missing, since 0af4bc01 drops the note whenever it rewrites a value during an upgrade.

## What went wrong

A known member may point to an object that was first written inside an unknown one, so the reader goes back and reads it there. Its first version followed any reference that it could not resolve,
and the test that prints damaged values overflowed the stack. It now follows only references into parts that it has skipped.
