# A sublist, a part of a sorted set and a shared JSON node came back as copies

## How it showed

An independent review found it. A value that held a list and its `subList` was stored, and a change to one no longer showed in the other
afterwards. So it was with a `TreeSet` and its `headSet`, with a view of a view, and with a `JsonNode` that had two places in one value.

## Cause

The writer knew only the views whose source a method or a serial form reveals. A tree was written as one text, in which nothing can be pointed to.

## Fix

- `Backing` reads the private fields through which any view of the JDK refers to its source. A value that holds both is refused.
  Changing an element to see where it shows was rejected, since another thread may be reading a static list. Comparing elements would refuse copies.
- If an object or an array has two places in a value's trees, these are written node by node, and the node comes back shared.

## Cost

Such views used to be accepted. `Backing` reads through `sun.misc.Unsafe`; on a JDK without it, a value with a view or with two sorted sets would be refused.
Format: version d105f5d5 refuses to read a tree that is written node by node, and such a tree may be nested only about 160 deep.

## Tests

`WrappedValuesTest`, eleven of whose new cases fail without the fix. There is no script.
