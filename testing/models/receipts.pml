/*
 * When a purge counts as over. Two nodes may have an erased text on their disks.
 *
 * Node 0 begins with a replica that has the text. The map may give node 1 a replica, which fetches node
 * 0's files. A node may set its replica aside, and may restart without the role of a store. It works
 * out its claim first and looks at its disk afterwards, and the judge hears that at any later time.
 * A replica that exists is taken to fetch no further table between its report and the verdict.
 */

#define GONE 1 /* once the purge counts as over, no disk has the text */
#ifndef PROMISES
#define PROMISES GONE
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

bool isMember[2], isStore[2];                          /* the map */
bool knowsMembership[2], inReplica[2], inOtherFiles[2]; /* the node */
bool isScrubbed[2];
bool saidClean[2], saidMember[2];                      /* its latest receipt */

#ifdef ASK_ONLY_PRESENT_STORES
#define isHolder(n) isStore[n]
#else
#define isHolder(n) true
#endif
#ifdef TRUST_ANY_RECEIPT
#define coversItsShards(n) true
#else
#define coversItsShards(n) (saidMember[n] || !isMember[n])
#endif
#ifdef LOOK_ONLY_FOR_KNOWN_NAMES
#define look(n) if :: hasOthers = inOtherFiles[n] :: hasOthers = false fi
#else
#define look(n) hasOthers = inOtherFiles[n]
#endif
#define claim(n) atomic { claimsClean = !runs(n) || isScrubbed[n]; claimsMember = knowsMembership[n] }
#define runs(n) (isStore[n] && knowsMembership[n])
#define isIn(n) (!isHolder(n) || (saidClean[n] && coversItsShards(n)))

proctype Disk(byte n) {
end:
  do
  :: atomic { isMember[n] && isStore[n] && !knowsMembership[n] -> knowsMembership[n] = true; inReplica[n] = inReplica[1 - n] }
  :: atomic { runs(n) && !isScrubbed[n] -> inReplica[n] = false; isScrubbed[n] = true }
  :: atomic { runs(n) && inReplica[n] -> inOtherFiles[n] = true; inReplica[n] = false }
  :: atomic { isStore[n] -> isStore[n] = false; inOtherFiles[n] = inOtherFiles[n] || inReplica[n]; inReplica[n] = false }
  :: inOtherFiles[n] = false
  od
}

proctype Reporter(byte n) {
  bool claimsClean, claimsMember, hasOthers;
end:
  do
#ifdef LOOK_BEFORE_CLAIM
  :: look(n); claim(n);
#else
  :: claim(n); look(n);
#endif
     atomic { saidClean[n] = claimsClean && !hasOthers; saidMember[n] = claimsMember }
  od
}

init {
  atomic {
    isStore[0] = true; isStore[1] = true;
    isMember[0] = true; knowsMembership[0] = true; inReplica[0] = true;
    run Disk(0); run Disk(1); run Reporter(0); run Reporter(1)
  }
end:
  do
  :: isMember[1] = true
  :: atomic {
       isIn(0) && isIn(1) ->
       promise(GONE, !inReplica[0] && !inReplica[1] && !inOtherFiles[0] && !inOtherFiles[1])
     }
  od
}
