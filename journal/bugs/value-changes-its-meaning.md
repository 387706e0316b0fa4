# A pattern, a shared wrapped list and a JSON tree came back with another meaning

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/value-changes-its-meaning.js`, `ADMIN-(?i)[a-z]+` came back matching `admin-eve`, a `synchronizedList` that two members
shared came back as two lists, and a `JsonNode` with a long or a double was not equal to what had been written.

## Cause

- `Pattern.flags()` includes the flags that the expression turns on halfway, and they were then applied from its start.
- No class that the JDK hides counted as mutable, so none was shared.
- A tree was stored as text, which does not say what kind a number is.

## Fix

- A pattern is stored with the flags that it was given, which its serial form has.
- A wrapper is stored as what it wraps, and so is shared like that. A read-only wrapper is a copy, unless the value also holds the
  collection that it shows; then the two come back as one. A value that holds both a collection and its `keySet()`, `values()`,
  `entrySet()`, `reversed()` or a sub-map, or an array and its `Arrays.asList`, is refused (`Views`).
- A tree that its text would not restore is stored as maps, lists and numbers (`JsonTrees`).

## Cost

Format: version d105f5d5 refuses to read a tree in the new form, so calls that need one fail on old hosts during an upgrade.
Values that hold a collection and such a view of it used to be accepted.

## Tests

`WrappedValuesTest`, which fails without the fix. The script passes.
An independent review found [more views, and shared nodes of trees](shared-parts-come-back-unconnected.md), and fixed those.
