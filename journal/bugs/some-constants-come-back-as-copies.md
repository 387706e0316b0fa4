# Some constants come back as copies

The manual admitted it. A constant that is a record, or that holds a collection and has a constructor that is not private, is read with the right contents but is not `==` to its field.

No fix is safe for every program. A copy's collections are mutable, and the manual tells programs that they may add to them, which the constant's own would refuse. A record has `equals`, and Java promises nothing about the identity of its copies.

So a copy that equals its constant is right, and any other constant is refused when it is stored. The writer makes one copy of each constant and asks its `equals`. A class all of whose parts have an `equals` is spared the search for constants. `CopiedConstantsTest` has the tests.
