# A value with `@JsonTypeInfo` lost its name, and a withdrawal was applied as a deposit

A tester found it, on three nodes and without any fault.

## How it showed

An object sent `new Withdrawal(5)` to a method that takes a `Change`, an interface with `@JsonTypeInfo` whose `defaultImpl` is `Deposit`.
The message was acknowledged, and the receiver applied `Deposit[cents=5]`. So did a call, and a call of the Java client. Without a
`defaultImpl`, none of the three could reach such a method (`checks/defects/annotated-variant-arrives-as-another.js`).

The name was also missing in an event that was a list or a map, in `Json.of` of those, and in a result of a generic class. A debit then
looked just like a credit (`checks/defects/annotated-variant-loses-its-name.js`).

## Cause

Jackson writes the name for the outermost value, and where the declared type has the annotation. Arguments are written as the values of a
`Map<String, Object>`, and a list's element type is erased, so neither applied. The check that an argument arrives unchanged wrote it as
an outermost value, and so judged other bytes than were sent.

Trying other hierarchies showed a second cause. A variant with `@JsonSubTypes` of its own hides the list in which its parent names it. As
an outermost value it is written under its default name, and the parent's reader took that unknown name for the `defaultImpl`.

## Fix

Both changes are in `JsonMapping`, which the hosts, the Java client and the JUnit extension all use.

- `AnnotatedVariants` writes such a value in every place as it is written when it is the outermost one. Where Jackson wrote the name
  already, the bytes are the same. A member with `Id.NONE`, or with a converter to such a class, still has no name.
- A parent's reader also knows the default name of a variant that is written under it.
- Saved JSON with members that its type lacks is accepted if writing the value gives that JSON again. The comparison now tries the form
  without the added names too, so that what was readable stays so (`WholeReading.isWrittenAs`).

## Cost

- The bytes of such arguments, events and results change. With `WRAPPER_OBJECT` or `WRAPPER_ARRAY`, and for an enum, so does their shape.
- A repeat must have the same bytes. If d105f5d5 applied such a call for an alarm, a hook or a message that is half done at the upgrade,
  the repeat gets `key_reused`. So does a call that is repeated with the same key by an old and a new Java client. Nothing is applied twice.
- What was written without its name cannot get it back. A message that d105f5d5 left waiting, or that an old host or an old Java client
  sends, is still read as the `defaultImpl` or refused.
- If the sender's class has the annotation and the receiver's has not, the receiver now refuses the name as an unknown member.
- Two cases that lost the name are now refused, as they always were where the annotated type is declared: a `@JsonUnwrapped` member, and a
  class whose own serializer lacks `serializeWithType`.
- Looking up the writer of a user's class reads its annotations once more. This was not measured.

## Tests

`AnnotatedVariantsTest` has each style of naming in each kind of place, `SentVariantsTest` has messages, events, results and an old effect,
and `CallsTest` has the Java client. All three fail without the fix. Both scripts pass.
