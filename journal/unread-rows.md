# A cheaper turn: rows that are returned unread

## The problem

In a profile of `peak`, the turn with its JSON took 11.5 µs of a request's 162, and [its budget](new-data-path.md) is 5. About 3 of those went into making objects of a history's or a snapshot's rows, only for Jackson to take them apart again.
Over 1 went into making and closing parsers and generators.

## How a row gets into the result

| Option | For | Against |
|---|---|---|
| Store rows as JSON, as the prototype did | a copy is all | JSON cannot hold most Java values exactly, and every table would have to be rewritten |
| Keep the JSON beside the cached row | it is made by the real decoder and encoder, and times are formatted once | a chat takes twice the memory, every first read pays in full, and writes, deploys and evictions must all drop it |
| Write JSON straight from the stored bytes, with our own encoder | an estimated 35 ns a row | a second set of rules for escapes, numbers and depth |
| **The same, through Jackson's generator** | no memory, nothing to drop, and a cold row gains too | each row is walked twice |

Only the last was built, so the others' figures are estimates.

Two rules make it exact. The *type* must be plain, so that none of its author's code or annotations has a say (`PlainForms`). The names and order of a record's members are taken from Jackson's own serializer, and its constructor and accessors are checked in the class file.
Then each *row* must have exactly that type's stored form: the version, every member's name in order, and every tag. That is checked at the read, and any other row is decoded at once. So migrations run and errors arise where they did before.
Checking only when the row is written would save a walk, but the turn would then have gone on, and might have called other objects, after a read that should have failed.

A time, a UUID or a decimal is only skipped by the check, since decoding it twice costs more than all that is gained. So damage inside one, which storage's checksums should prevent, shows when it is used and not at the read.

The list and the map decode a single row for `get`, `firstEntry` and `lastEntry`, which is what paging needs. Any other use fills a real `ArrayList` or `LinkedHashMap`, and passes everything on to it.
So views, sharing and storing keep their one set of rules. `GeneratedRowsTest` compares the bytes for random types and changed versions of them, and `UnreadRowsTest` for what code can do with a list.

## What each change gained

The times are the best of many rounds of 500 turns on a real `Turn` and `StateCache`, on ZGC. **The machine was busy, and far slower than a quiet one,** so only the ratios mean anything, and those only to a fifth. The bytes are exact.
Texts have 180 bytes, and reads have 20 rows. An item of the feed has a UUID, an `Instant`, an enum, a text and a list.

| Turn | ns before | ns with all changes | Garbage before, B | With unread rows alone | With all changes |
|---|--:|--:|--:|--:|--:|
| A chat's history | 9,693 | 4,967 | 20,896 | 9,800 | 6,568 |
| The same in Japanese, with line breaks | 15,269 | 12,149 | 34,760 | 10,704 | 7,472 |
| The same with 20 kB a row | 661,962 | 163,200 | 1,928,048 | 1,752,600 | 825,560 |
| A board's snapshot | 6,149 | 2,123 | 14,936 | 7,600 | 7,016 |
| A page of the feed | 19,828 | 16,685 | 35,712 | 25,928 | 19,272 |
| **A sum over a page of the feed** | **8,407** | **10,516** | 23,968 | 23,936 | 21,096 |
| A counter's `add` | 509 | 344 | 2,688 | 2,664 | 1,304 |
| A chat's `post` | 1,758 | 1,745 | 5,536 | 5,536 | 3,088 |
| A board's `put` | 2,785 | 2,146 | 6,816 | 6,816 | 4,448 |
| The fingerprint of a `post` | 639 | 550 | 1,648 | 1,648 | 400 |

Unread rows account for nearly all of the time that the first five rows gain. **Code that looks at every row pays a quarter more,** for the check. The writes gain from a parser and a generator that their thread keeps, and from counting written bytes without a map.

In one profile each of `peak` at 8,000 requests/s, the stage's share went from 10.6 to 8.2 of 162, and it left 3.1 kB of garbage for a request. So **the budget of 5 µs and 1.5 kB is missed.**

## What went wrong on the way

- Rebuilding a Jackson factory forgets its pool of buffers, so parts of the code had been using the shared one.
- `DelegatingSerializer` wraps the null by which a serializer says that a change does not concern it. `@JsonFormat` on a list of rows found that.
- With three JVMs on four cores the compiler fell behind, and the feed's page seemed to take half as long again.

## What is left

[Later changes](flat-turns.md) took up some of these, and say why they left the others.

| Part | µs | Garbage, B | What would remove it |
|---|--:|--:|---|
| Results and events | 2.4 | 1,200 | writing them straight into the reply's and the commit's buffers |
| Arguments, and their fingerprint | 2.2 | 600 | parsing once for both; a table of a method's own names; taking a compact `Json` as it stands |
| Reading and checking rows | 0.8 | 250 | |
| The cache's update | 0.7 | 600 | rows that are appended move about five times as their array grows, which saves memory |
| Encoding a value | 0.5 | 150 | a buffer for each thread |
| The turn's own reads and writes | 0.9 | 350 | an array in place of the `TreeMap`, for a turn with few writes |

The rest is spread thin, and is mostly waits for cold code and data, which passes that run many turns in a row should shorten.
