# Values that come back as they were written

## The problem

Up to 0476bc1, stored values went through Jackson's data binding, set to be lenient so that a class could gain and lose members.
Seven checks from outside showed writes that were acknowledged and then changed: a private field vanished, a subclass came back as
its parent, a `BigDecimal` in a `Map<String, Object>` as a rounded double, a zoned time in UTC. A map key with half an emoji could
be written and never read. A changed jar read 9.99 as 9, and an older jar dropped the member that it did not know.

**How it got past the tests.** Every test stored a number, a string, a `Json` or a small record. `CodecTest` compared the codec with
Jackson, so it took Jackson's answer for the right one. One test even demanded that an unknown member be ignored. Nothing compared
what was read with what was written, for types that the authors had not chosen.

## Options

Times are for a chat message of three members, the best of twelve rounds on a shared machine.

| | Write | Read | Why not |
|---|---|---|---|
| Jackson, as it was | 730 ns | 830 ns | the defects |
| Jackson, reading each value back and comparing | 1,050 ns | 830 ns | It turns each defect into a refusal, but subclasses, sealed types and `Object` members would never work. JSON cannot show that a string was once an enum or a byte array. Plain classes have no `equals` to compare with |
| A schema for each field, stored with the object | not built | | Any but a tiny schema overflows the 128 bytes that travel in a lease, which costs a load at each activation. It refuses by type, so removing an enum constant would lock objects that never used it |
| **A tagged binary format, taken from the fields** | 105 ns | 157 ns | It is 2,000 lines of our own, and values are no longer legible in a dump |

We did not try Java serialization or Kryo. Both skip members that the reading class lacks, which is one of the defects.

In the chosen format every value says what kind it is, and every member has its name. The writer goes by the class that a value really
has. The reader goes by the tags, and asks the declared type only whether there is a place for what it finds. So a change of type is
judged for each value, no schema is stored, and a member of type `Object` needs no extra mechanism. The message takes 121 bytes, against 128.

## Decisions within it

- **Reading back is kept for the values that need it.** A record's constructor, a set's `equals` and a comparator are the user's code,
  and can change what comes back. Such values are decoded once before the write is accepted. A record with the compiler's own
  constructor is spared; reflection cannot recognise one, so we read its bytecode.
- **An unknown member is refused, not carried along.** Protobuf keeps unknown fields in the message. A Java record has nowhere to keep
  them, and `new User(old.name(), old.visits() + 1)` would lose them anyway.
- **Migrations have version numbers.** The first design tried each declared old type in turn. It cannot tell dollars in a `long`
  from cents in a `long`, and would have skipped that migration silently.
- **Sharing is kept, and cycles are refused.** A cycle through a record cannot be rebuilt, and one through a hash set is rebuilt wrongly.
- **A map now has a head key**, written with its first entry. With it, a field that changes its kind is noticed from the keys that come with
  the activation. The price is that the first `set` or `put` of an activation reads one key, which is a load if the object's cells are large.
- **A cell is read before its first `set`**, so that an older jar cannot overwrite what it does not understand. A map's `put` is not held to
  that, because it would cost a load for each cold key.
- **A `Json` field stays plain text.** It has nothing to gain, and an old host passes those bytes on without parsing them.
- **Arguments, results and events stay with Jackson**, since their annotations are the user's to choose. A wrapper around the parser
  refuses numbers that would change. Private fields are now shown: refusing them instead would have failed most plain classes.

## Wrong guesses

- We allowed 1,000 levels of nesting. The test of the deepest value overflowed the stack *in the reader*, at about a kilobyte a level:
  the very defect that we were removing. The limit is 500, and turns run with 4 MiB of stack.
- We took results to be safe already. `writerFor(List<Piece>)` writes each element as a `Piece`, whatever it is, and a list of a sealed type
  came out as `[{},{}]`.
- The check of a field's kind first asked for the other kinds' keys, which cost a cold counter a second load. `MemoryTest` noticed.

## Cost

Whole turns in `TurnCosts quillroom`, 0476bc1 and this version side by side. The machine was busy, so these are ranges of medians: seven runs for the counter, two for the rest.

| | Before | After |
|---|---|---|
| `Counter.add` | 0.32-0.54 µs | 0.37-0.57 µs |
| `Chat.post` | 3.2-3.5 µs | 3.1-3.5 µs |
| `Chat.history` of 50 | 37-47 µs | 20-29 µs |
| `Board.put` | 2.5-2.6 µs | 2.0-2.5 µs |
| `Board.snapshot` of 100 | 20 µs | 14-18 µs |
| Read and write a plain class with a map of 100, which is read back | 10-14 µs | 20-21 µs |
| Memory for a counter's instance | 113 B | 113 B |

The counter lost its special case for digits, and pays about 0.08 µs for it.

## Tests

`GeneratedValuesTest` compiles random types with awkward values. It stores them, sends them out as results and events and back in as
arguments, and reads them with a randomly changed type. On 0476bc1 all three fail within five seeds. `EarlyReleaseTest` reads state that
0476bc1 itself wrote.

## A map's `put` under an older jar

At first only a cell refused to replace a value that it could not read. A map's `put` did not look, because looking may mean a round trip to storage, and we documented that.
But a profile that an old jar saves with `put` loses the member that the new jar added, and no call fails. That is the loss that the cell's rule exists to prevent.
`remove` and `clear` are different: every version of the code means by them that the value should be gone. They are unchanged.

| Option | Price |
|---|---|
| Always read before a `put` | a write to a cold entry takes two round trips instead of one |
| Note the jar that wrote the map | every deployment would look like a change of type |
| Note every member and constant that any writer knew | an upgrade that only adds would stay free, but each map would carry a list that grows with its type |
| **Note a fingerprint of the value type** | one row of eight bytes for each map. Once two types have written, every `put` reads, until the map is cleared |

The row arrives with the activation, like the map's count. It is a row of its own because earlier builds tell a count by the length of the map's head.
A fingerprint cannot describe a subclass, or a value in a member declared as `Object`. So a codec that has written one gives up its fingerprint, and its maps read before each `put`.
