/*
 * When a purge of the archive is settled (ArchivePlanner, Archivers, Purger).
 *
 * Each term of one shard has a leader on a store of its own. A leader confirms its lead, and may
 * then stand still for any time before its file arrives. That file has the erased data unless the
 * leader had scrubbed, or the shard had already dropped those changes. Stores answer at any time.
 */

#define GONE 1 /* once the purge is settled, the archive never has the data */
#ifndef PROMISES
#define PROMISES GONE
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define TERMS 3

byte term = 1;
bool isWaiting = true, isInArchive, isSettled;
bool isRunning[TERMS + 1];

/* The fence in the map goes by its term, and so does each store's answer. */
byte fence, passedFence;
byte answered[TERMS + 1];

#ifdef WITHOUT_FENCE
#define isSole true
#else
#define isSole (passedFence == own)
#endif

proctype Archiver(byte own) {
  bool hasData, settles;
  term >= own;
  isRunning[own] = true;
  do
  :: atomic { term == own -> hasData = isWaiting };
     atomic { isInArchive = isInArchive || hasData; promise(GONE, !(isSettled && isInArchive)) };
     if
     :: atomic { term == own -> isWaiting = false }
     :: else
     fi
  :: atomic { term == own && !isWaiting -> settles = isSole };
     isInArchive = false;
     if
     :: atomic { term == own && settles -> isSettled = true; promise(GONE, !isInArchive) }
     :: else
     fi
  :: term > own -> break
  od;
  isRunning[own] = false
}

#ifdef ANSWER_AT_ONCE
#define hasStopped(own) (answered[own] != fence)
#else
#define hasStopped(own) (!isRunning[own] || own >= fence)
#endif
#define answer(own) atomic { hasStopped(own) -> answered[own] = fence }

init {
  atomic {
    run Archiver(1); run Archiver(2); run Archiver(3)
  }
end:
  do
  :: answer(1)
  :: answer(2)
  :: answer(3)
  :: atomic { term < TERMS -> term++ }
  :: atomic { isRunning[term] -> fence = term }
  :: atomic { answered[1] == fence && answered[2] == fence && answered[3] == fence -> passedFence = fence }
  od
}
