# A reader filled a node's heap with the names of JSON members

It was found by a tester who attacked the nodes as a client.

## How it showed

A token that may only read sent one request at a time, each with a new member name of 700,000 characters. The host ran out of memory after 685 of them (`checks/defects/reader-fills-the-heap-with-member-names.js`).
Such names in a socket's frames held up an edge's loop, and an honest write took 10.9 s. An application whose maps have long and varying keys would have leaked in the same way.

## Cause

A factory of Jackson keeps the names that its parsers have seen in a table. That is bounded by the number of names, and not by their size. A parser that meets a new name copies the whole table.

## Fix

No parser has such a table now (`ForgetfulJsonFactory`). That holds for arguments, for `Json`, for a socket's frames, for the edge's other inputs and for the Java client.
A first fix gave each parser of bytes a table of its own. A tester showed that each drew a new seed, under some of which a sound map had too many collisions, and got a 400.
Jackson's switch for the table would not do for bytes by itself. They are then read by another parser, which replaces malformed UTF-8 and lacks the byte offsets by which an edge cuts arguments out of a frame.

## Cost

Each parser makes its own string of each name. The body of a request to move an object must be UTF-8 without a byte order mark. The effect on throughput was not measured. `edge.http` may now use the package `api.spi`.

## Tests

`MemberNamesTest` fails without the fix, and its case `aNameComesTwiceInOneText…` fails with a table for each parser. The script has three ways to attack, and each exits with 0.
