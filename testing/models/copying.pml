/*
 * Copying rows that are being written, without keeping all the writes until the copy has ended.
 * Backlog implements it, for moves and for transfers. journal/pipelined-transfer.md explains it.
 *
 * The source reads the rows in order from a snapshot, while its writes wait in a queue. It may take
 * a new snapshot and read on from the same place. The target applies what it is sent in order, so
 * sending and applying are one step here. A read takes time, and finds only the rows that exist.
 */

#define SAME_ROWS 1 /* at the end, the target has exactly the source's rows */
#define IN_ORDER 2  /* no row arrives ahead of the write that made it, which prepares its lease */
#ifndef PROMISES
#define PROMISES 3
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define ROWS 3
#define MOST_WRITES 4

/* A row holds the number of the write that made it. It is 0 if deleted, and OLD if never written. */
#define OLD 255
byte source[ROWS] = OLD, snapshot[ROWS] = OLD, target[ROWS] = OLD;
byte rowOfWrite[MOST_WRITES + 1], valueOfWrite[MOST_WRITES + 1];
byte writes, sentWrites, writesInSnapshot, position, readValue;
bool isReading;

#ifdef SEND_WRITES_AT_ONCE
#define maySendWrite true
#else
#define maySendWrite (sentWrites < writesInSnapshot || position == ROWS)
#endif
#ifdef READ_AHEAD_OF_WRITES
#define mayRead true
#else
#define mayRead (sentWrites >= writesInSnapshot)
#endif
#ifdef RENEW_DURING_READ
#define mayRenew true
#else
#define mayRenew (!isReading)
#endif

inline write(row, value) {
  writes < MOST_WRITES -> writes++; source[row] = value; rowOfWrite[writes] = row; valueOfWrite[writes] = value
}

init {
  byte r;
  do
  :: d_step { write(0, writes) }
  :: d_step { write(1, writes) }
  :: d_step { write(2, writes) }
  :: d_step { write(0, 0) }
  :: d_step { write(1, 0) }
  :: d_step { write(2, 0) }
  :: d_step { mayRenew -> for (r : 0 .. ROWS - 1) { snapshot[r] = source[r] }; r = 0; writesInSnapshot = writes }
  :: d_step { !isReading && position < ROWS && mayRead -> isReading = true; readValue = snapshot[position] }
  :: d_step {
       isReading ->
       promise(IN_ORDER, readValue == OLD || readValue <= sentWrites);
       target[position] = (readValue == 0 -> target[position] : readValue);
       position++; isReading = false; readValue = 0
     }
  :: d_step {
       sentWrites < writes && maySendWrite -> sentWrites++; target[rowOfWrite[sentWrites]] = valueOfWrite[sentWrites]
     }
  :: d_step {
       position == ROWS && sentWrites == writes ->
       promise(SAME_ROWS, target[0] == source[0] && target[1] == source[1] && target[2] == source[2])
     }
  od
}
