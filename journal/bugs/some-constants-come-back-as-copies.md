# Some constants come back as copies (open)

The manual admitted it. A constant that is a record, or that holds a collection and has a constructor that is not private, is read with the right contents but is not `==` to its field.

No fix is safe for every program. A copy's collections are mutable, and the manual tells programs that they may add to them, which the constant's own would refuse. A record has `equals`, and Java promises nothing about the identity of its copies.

`CopiedConstantsTest` has the expected failure.
