/*
 * What Salvage keeps of one replica's files.
 *
 * The replica has applied ENTRIES entries. Any of their records may be damaged, and so may its
 * checkpoint and its table. It finds that out while it runs, or at a start. Sets of entries have
 * one bit for each. The model assumes that a commit point can be found for the table's index.
 *
 * CUT_AT_DAMAGE and DISCARD_TABLE are the rules of ac941e04.
 */

#define NOTHING_LOST 1 /* every entry that had a sound copy still has one */
#define STARTS 2       /* the files that stay in use lead from the first entry on, without a gap */
#ifndef PROMISES
#define PROMISES (NOTHING_LOST | STARTS)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define ENTRIES 5
#define upTo(index) ((1 << (index)) - 1)
#define has(set, index) (((set) >> ((index) - 1) & 1) != 0)
#define copies (upTo(checkpoint) | upTo(table) | records | setAside)

byte checkpoint, table, records, setAside, before, reach;

/* Salvage.rebuildableIndex */
inline findReach() {
  reach = checkpoint;
  do :: has(records, reach + 1) -> reach++ :: else -> break od
}

init {
  select(checkpoint : 0 .. ENTRIES);
  select(table : 0 .. ENTRIES);
  do :: records < upTo(ENTRIES) -> records++ :: break od;
  before = copies;
  if
  :: table > 0 -> /* It still runs, and has the rest of its table in memory. */
     before = upTo(ENTRIES);
#ifndef CLOSE_WITHOUT_SAVING
     table = ENTRIES
#endif
  :: skip
  fi;
  printf("checkpoint %d, table %d, sound records %x\n", checkpoint, table, records);

  findReach();
#ifndef DISCARD_TABLE
  checkpoint = (table > reach -> table : checkpoint);
  findReach();
#endif
  table = 0;
#ifndef CUT_AT_DAMAGE
  setAside = records & ~upTo(reach);
#endif
  records = records & upTo(reach);

  promise(NOTHING_LOST, copies == before);
  promise(STARTS, (upTo(checkpoint) | records) == upTo(reach))
}
