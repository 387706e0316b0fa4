# A result lost or changed a member of an unusual class

A tester found it, without any fault. Stored values were not affected.

## How it showed

In `checks/defects/result-loses-a-member.js`, a record with a component `active` and a helper `isActive()` was answered with the helper's
value. A class that extends `AbstractList` or `Date` lost its own public fields. So did a `Map.Entry` with a third field, and an exception
without a stack trace lost its private ones. Each call got 200.

## Cause

Jackson prefers a method `isX` or `getX` to a record's accessor. It writes a subclass of `Date` as a time, an entry as its key and value,
and any collection as its elements. Private fields are hidden in a class that extends one of the JDK's. `LossGuard` knew only of
subclasses of concrete collections.

## Fix

- A record's component is written, and not a getter with its name, unless that getter has one of Jackson's annotations (`ComponentsFirst`).
- `LossGuard` refuses a subclass of any concrete class of the JDK if one of its own fields is not written, and a `Map.Entry` with more
  than two fields. A field with `@JsonIgnore` does not count. A class whose members or value Jackson's annotations pick is exempt.
- It also refuses any collection that has a public field other than an array, a collection or a map.

A second tester found that this refused the entries of Guava's maps, and an exception whose field `isFatal` has a getter of the same name. An entry that links to other entries is now exempt, and such a getter counts.

## Cost

- A record that hid or reshaped a component with such a getter now shows the component. Put `@JsonProperty` on the getter to keep its old JSON.
  Where the Java client sends such a record, a repeat with the same key by an old and a new client gets `key_reused`.
- A result or an event that holds one of the refused values now fails its turn. Mark the field `transient` or `@JsonIgnore`.

## What we took for impossible

A collection that does not extend a concrete one of the JDK needs fields for its elements, and for such things as their number. We thought that nothing
tells those from a private field that means something else, or from a second list. To refuse all such classes would refuse the collections
of every library. So such a field was left out.

The class's code does tell. A field that no method on the way to the elements reads cannot show in them, so `ElementFields` follows the bytecode from
`iterator`, `get`, `size` and `entrySet`, and a collection with any other field is refused. The collections of well-known libraries are exempt, since they have such fields as a load factor.
Demanding an annotation on every collection would have been simpler, but would have broken those that arrived whole. Our first version refused `private final int size = 1`,
because the compiler replaces each read of a constant field by its value. A field that is read on the way to the elements, and means something else besides, is still left out.

## Tests

`LostMembersTest` fails without the fix. `checks/defects/result-loses-a-member.js` passes.
