/*
 * How a shard decides that its copy of an object is a second one, or that its forward is wrong.
 *
 * Shard 0 starts at any shard that the directory has ever named, and follows the forwards one
 * question at a time, while the object goes on moving. migration.pml covers a move's own steps, so
 * here it is one step. A transfer is like a move, with the table's revision for the count of moves.
 */

#define NONE 3
#define REACHABLE 1 /* the object is never set aside, and every shard that was named leads to it */
#ifndef PROMISES
#define PROMISES REACHABLE
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

byte home, count;
byte movedTo[3] = NONE, moves[3];
bool wasNamed[3], hasSecondCopy;

/* The check: what the lease was at its start, whom it asks next, and where it has found the object. */
byte seenMoves, seenMovedTo, asking = NONE, found = NONE;

#ifdef IGNORES_COUNT
#define isCurrent (movedTo[0] == seenMovedTo)
#else
#define isCurrent (moves[0] == seenMoves && movedTo[0] == seenMovedTo)
#endif

#define hop(s) (movedTo[s] == NONE -> s : movedTo[s])
#define leadsHome(s) (!wasNamed[s] || hop(hop(s)) == home)
#define checkAll promise(REACHABLE, movedTo[home] == NONE && leadsHome(0) && leadsHome(1) && leadsHome(2))

#define moveTo(s) d_step { isLeaving && s != home && !(s == 0 && hasSecondCopy) -> \
  movedTo[home] = s; home = s; movedTo[s] = NONE; moves[s] = count; wasNamed[s] = true; isLeaving = false; checkAll }
#define beginAt(s) d_step { wasNamed[s] -> seenMoves = moves[0]; seenMovedTo = movedTo[0]; asking = s; found = NONE }

init {
  bool isLeaving;
  if
  :: home = 0
  :: home = 1; hasSecondCopy = true
  fi;
  wasNamed[home] = true;
end:
  do
  /* A request begins a move, and aborts any that is under way. */
  :: d_step { count < 6 -> count++; moves[home] = count; isLeaving = true }
  :: moveTo(0)
  :: moveTo(1)
  :: moveTo(2)
  :: beginAt(1)
  :: beginAt(2)
  :: d_step { asking != NONE && asking != 0 -> found = (asking == home -> asking : NONE); asking = movedTo[asking] }
  :: d_step { found != NONE && isCurrent -> movedTo[0] = found; wasNamed[0] = true; found = NONE; checkAll }
  :: d_step { hasSecondCopy && movedTo[0] != NONE -> hasSecondCopy = false }
  od
}
