# Telling a getter's result from a member

## The problem

A class's JSON shows its getters as well as its fields. Whoever reads it back has to skip the getters' results, and went by its own class. That gave three faults:
a member was skipped if another jar had made it real, an alias or an any-setter took in a getter's result, and a client could not send back a value that it had been given.

## Options

| Option | Why not |
|---|---|
| The reader compares each with its own getter | It refuses a message whose getter reads the clock, with no change of jar |
| The sender leaves getters out | A parameter of type `Json`, or a call by name, wants them. The reader also cannot tell such a sender from 0af4bc01, whose pending messages have them |
| Refuse such classes at load | They are allowed, and most arrive whole |
| **The sender marks them, and the reader compares whatever has no mark** | Chosen |

The marks are tabs, which JSON ignores. So they travel wherever the text does, in outboxes, dead letters and kept results, and 0af4bc01 reads the text as before. A key's fingerprint
goes by the JSON's tokens, so a repeated call keeps its key. A flag in each envelope would have needed a new format and a field in each of those places.

At first a mark counted only if every member of that name in the text had one. So a message was refused if it had both a getter `getAge` that read the clock and, anywhere else, a field or a map's key `age`.
Now marks are matched by name and value. Positions would be exact, but are lost where Jackson reads from copied tokens.

A client's text has no marks, so it is always compared. The price is that a client which edits a value has to drop a getter's result that no longer fits; the 400 names it.

## Kotlin

Jackson's module for Kotlin needs `kotlin-reflect` beside Jackson, in the host's class loader, where it would clash with the application's version. We did not try it.
Nullability and defaults are in the class files, so we read those. With the real compiler, these shapes failed in ways that no imitation in Java had shown:

- `emptyList()` is a class of Kotlin's, which could not be stored, and `intArrayOf(1).asList()` is an anonymous one.
- A value class is boxed in a list or a nullable field and bare elsewhere. Only a hash in the getter's name says that an `int` is a `UInt`.
- An absent `Cents?` arrived as `Cents(0)` in our first version, which read the box as a primitive. Every round trip passed; only a request by hand showed it.
- Leaving out a `by lazy` property lost what had been added to a lazily made list. Now the writer works an initialised one out again in a copy, and compares the two. A shallow copy let the class's own code change the original, so it is a deep one.
- `Shop::save` compiles to an adapter with another name, so a message by reference was refused as a lambda.

A Kotlin property has one name in JSON. A Java field `isOpen` keeps both `isOpen` and `open`, since the documents promised both and clients may read either.
