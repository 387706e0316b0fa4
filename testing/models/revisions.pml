/*
 * How a group remembers which revisions of the cluster map are over: PeerAnswers and LeaderDuties.
 *
 * There are three voters. Revision 1 of the map wants a newcomer, and revision 2 calls that move off.
 * The newcomer is retired once a leader confirms revision 2. No leader may add it after that.
 * Each replica hears of revision 2 at any time, or never. One replica may restart with revision 1.
 *
 * An election and a round of the restart gate are single steps. Answers to a leader's probes may
 * be delayed for any time, also past their sender's restart.
 */

#define NONE_RETIRED 1 /* no leader adds a newcomer that has been retired */
#ifndef PROMISES
#define PROMISES NONE_RETIRED
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define LAST_TERM 3
#define NOBODY 3

byte term = 1, leader = 0, restartsLeft = 1;
bool isRetired;

/* By replica: whether its own map has revision 2, and whether it has heard of that revision. */
bool hasMap[3], hasHeard[3];

/* By follower: its answer in this term, while it travels and once the leader has it. */
bool isSent[3], isReceived[3], saysHeard[3], confirms[3];

#define knows(r) (hasMap[r] || hasHeard[r])
#define isAnyReceived (isReceived[0] || isReceived[1] || isReceived[2])
#define isConfirmedBy(r) (isReceived[r] && confirms[r])

inline forgetAnswerOf(r) {
  isSent[r] = false; isReceived[r] = false; saysHeard[r] = false; confirms[r] = false
}

proctype Replica(byte r) {
  do
  :: d_step { !hasMap[r] -> printf("%d gets revision 2\n", r); hasMap[r] = true }
  :: d_step {
       term < LAST_TERM ->
       term++; leader = r; printf("%d leads term %d\n", r, term);
       forgetAnswerOf(0); forgetAnswerOf(1); forgetAnswerOf(2)
     }
  :: d_step {
       leader != NOBODY && leader != r ->
       printf("%d answers a probe\n", r);
       isSent[r] = true; isReceived[r] = false; saysHeard[r] = knows(r);
#ifdef CONFIRM_BY_ANY_ANSWER
       confirms[r] = hasMap[r]
#else
       confirms[r] = hasMap[r] && hasMap[leader]
#endif
     }
  :: d_step {
       leader != NOBODY && isSent[r] && !isReceived[r] ->
       isReceived[r] = true; hasHeard[leader] = hasHeard[leader] || saysHeard[r]
     }
  /* The gate lets it in only after it has heard from both peers. */
  :: d_step {
       restartsLeft > 0 ->
       printf("%d restarts with revision 1\n", r);
       restartsLeft--; hasMap[r] = false; leader = (leader == r -> NOBODY : leader);
#ifdef GATE_IGNORES_REVISIONS
       hasHeard[r] = false
#else
       hasHeard[r] = knows((r + 1) % 3) || knows((r + 2) % 3)
#endif
     }
  :: d_step {
       leader == r && hasMap[r] && (isConfirmedBy(0) || isConfirmedBy(1) || isConfirmedBy(2)) ->
       printf("%d confirms revision 2, and the newcomer is retired\n", r);
       isRetired = true
     }
  :: d_step {
       leader == r && !knows(r) && isAnyReceived ->
       printf("%d adds the newcomer\n", r);
       promise(NONE_RETIRED, !isRetired)
     }
  od
}

init {
  atomic { run Replica(0); run Replica(1); run Replica(2) }
}
