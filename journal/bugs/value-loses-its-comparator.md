# A sorted collection behind a wrapper came back unsorted

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A `TreeMap` behind `Collections.unmodifiableMap`, or a `TreeSet` behind `synchronizedSet`, was stored with 200. It came back as a
`LinkedHashMap` or `LinkedHashSet`, so lookups missed and new elements went last (`checks/defects/value-loses-its-comparator.js`).
The same went for an access-ordered map, a set made by `newSetFromMap`, and a set behind `synchronizedCollection`, which came back as a list.

## Cause

The writer went by a wrapper's interfaces, which say nothing of the collection behind it.

## Fix

The collection behind the wrappers is stored in their place, and is refused if it would be refused bare (`Wrapped`). Reflection cannot
reach that field. But it is part of the JDK's specified serial form, and `SerialFields` reads it as serialization libraries do. Asking
the wrapper's spliterator would have found comparators only, and `--add-opens` would have been needed in every user's tests too.

## Cost

The format is unchanged. A wrapper around a collection that cannot be stored, such as one with a lambda as its comparator or an anonymous
subclass, used to be accepted and is now refused. A comparator that earlier versions dropped cannot be recovered.

## Tests

`WrappedValuesTest`, and `GeneratedValuesTest` with wrappers among its types. Both fail without the fix. The script passes.
`ValueCodecTest` still demands that a set made from an `IdentityHashMap` is refused, but now for that reason and not for its size.
An independent review tried wrappers around views and sorted sets, found no other loss of a comparator, and found that changed case as strict as before.
