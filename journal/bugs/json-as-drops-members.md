# Json.as dropped the members that its type lacked

## How it showed

An independent review found it. An effect's result, a call by name and a stored `Json` are all read with `Json.as`. It left out unknown members without a
word, so an older jar that read such a cell as a record and wrote it back erased what a newer jar had added.

## Cause

It used the mapper that ignores unknown members.

## Fix

It reads as a call's result is read (`WholeReading`). A type that wants only a part says so with `@JsonIgnoreProperties(ignoreUnknown = true)`.
`Caller.claim` still ignores unknown members, since a token's issuer may add some at any time.

## Cost

Code that read a part of a `Json` without that annotation now gets an `IllegalArgumentException`.

## Tests

`JsonTest.memberThatTheTypeLacks_isRefused_unlessTheTypeAsksForAPart`, which fails without the fix. There is no script.
