# Declared defaults

## The problem

A stored value lacks a member that its class has gained. The reader worked the member out by interpreting the bytecode of every constructor, in about 1,560 lines. Each round of testing found another class for which that gave a wrong value, which the next write saved: [a parameter that became a member](bugs/added-members-are-made-from-the-wrong-inputs.md), or [a default that a builder sets](bugs/builders-default-is-read-as-zero.md).
[Two histories](bugs/kotlin-constant-that-becomes-a-property-is-refused.md) can give the same class and the same bytes, and need different answers. So no reader can be exact, and only the author can say.
Messages and effects had no rule at all. Jackson passed null or zero to the constructor.

## How an author says it

| Option | Verdict |
|---|---|
| Only migrations | They belong to a field, so a class in a message or an effect has none. They also raise the version, which ends rollbacks |
| A static method for each member | It is typed, but Kotlin needs a companion for it, and renames a method that returns a value class |
| A bare annotation that means "use the initializer" | That needs a constructor to run, with arguments that are not stored |
| An annotation with JSON | Chosen. It is the same in both languages, and the text can be put into a message's JSON as it is. It is not typed, so a deploy parses it |

A declared default does not tell an added member from a renamed one, because a rename keeps the annotation. A value with an absent and an unknown member is still refused.

## What needs no declaration

Records, and Kotlin classes that are like records, cannot have had a parameter that was no member. The constructor without parameters was harder.

- To trust it always would bring back an order of five whose added total is that of an order of one.
- To trust it only if it is the sole constructor is exact, but refuses most beans, which have a second constructor for convenience.
- To run the other constructors with sample arguments would find the order at deploy. But it runs users' code with made-up values, and misses `admin = role.equals("admin")`.

So the value always comes from that constructor, and other evidence can only refuse it: the signatures of builders, factories and constructors, a second new instance, and a run of each constructor that takes only stored members. The last depends on the value, so there a deploy passes and the reader refuses.
The contract remains that this constructor gives the defaults. A nonzero initializer beside a constructor that overrides it from an argument of another name is believed.

The first version for JSON set every absent field after Jackson had made the value. That zeroed a field `mBalance`, which the first release had written as `balance`, and which a setter had just filled. Now only a constructor's made-up argument is replaced.

## Older values

A member is unset, so that an older jar may drop it, if the writer's class would give the same value back. Earlier writers judged that by their own rules. The note that marks a value moved from offset 0 to offset 1, which costs no byte, and tells the three kinds of writer apart. To doubt all earlier notes would have blocked every bean that had lost a member that was always null.

## Shapes

Only an object's constructor knows the names and migrations of its fields. To read them from bytecode would be a new guess, so `JavaPlaces` constructs each type once, on empty state, in a class loader that it throws away. If the constructor throws for the sample name, the later fields go unchecked at deploy, and are still checked as they are read.
