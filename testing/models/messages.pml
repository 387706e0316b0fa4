/*
 * One-way messages from one object to another: Channel, OutboxDispatcher and IncomingMessage.
 *
 * The sender's owner may be replaced at any time, and loses whatever it has not committed. A copy of
 * a message that was ever sent may arrive at any later time, any number of times. The receiver may
 * refuse a message on any attempt. Its turn and its commit are one step, since leases.pml covers
 * its failovers. With RESTORE, the two objects are once put back to copies of different moments.
 *
 * With DEAD_LETTERS, the sender has no hook for its first two messages. To hand one back is then to
 * keep it as a dead letter, and the next message need not wait for that: see RecordedFailures. A
 * resend is a new message, and so is just another turn that makes one.
 *
 * Messages are named 1 to MESSAGES in the order in which turns made them. The protocol never sees
 * these names: it goes by ids, which are made of the sender's epoch and a number.
 */

#define ONCE         1  /* a message is applied, or handed back, but only one of these and only once */
#define IN_ORDER     2
#define NOT_LOST     4  /* the sender takes none for applied that was not, unless a gap is reported */
#define DURABLE      8  /* none is applied whose turn did not commit */
#define NO_FALSE_GAP 16 /* only a restore causes a gap */
#define GAP_SHOWN    32 /* if the two disagree about earlier messages, the next one reports a gap */
#define HOOK_FIRST   64 /* a sender's hook hears of a failure before the next message has its turn */
#ifndef PROMISES
#define PROMISES 127
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define MESSAGES 4
#define FAILOVERS 2
#define SLOTS (MESSAGES + 1)

mtype = { unsaved, stored, succeeded, handedBack, ok, failed, forgotten };

typedef Sender { mtype state[SLOTS]; byte count, settledId, settledCount };
typedef Receiver { bool applied[SLOTS], isRecordedAsFailed[SLOTS], lastFailed; byte lastId, count, settledFailureId };
Sender sender, senderCopy;
Receiver receiver, receiverCopy;

/* ---- The sender's owner ---- */

byte epoch = 1, made, failovers;
byte id[SLOTS], number[SLOTS];
bool isConfirmed[SLOTS]; /* in memory only */
mtype answer[SLOTS];

/* ---- The network: the envelopes that have ever been sent ---- */

bool wasSent[SLOTS], wasSentAsOldest[SLOTS];
byte previous[SLOTS], countBefore[SLOTS];

bool hasSenderCopy, hasReceiverCopy, isRestored, gapReported;

/* These are used within one step, and cleared at its end so that they add no states. */
byte i, oldest, before, beforeCount, verdict, follows;
inline endStep() {
  i = 0; oldest = 0; before = 0; beforeCount = 0; verdict = 0; follows = 0
}

#ifdef SEND_BEFORE_COMMIT
#define isSendable(m) (sender.state[m] == stored || sender.state[m] == unsaved)
#else
#define isSendable(m) (sender.state[m] == stored)
#endif
#define isOpen(m) (isSendable(m) && !isConfirmed[m])

/* Sets oldest to the oldest open message, and before to the id of the one that precedes m. */
inline survey(m) {
  oldest = 0; before = sender.settledId; beforeCount = sender.settledCount;
  for (i : 1 .. MESSAGES) {
    oldest = (oldest == 0 && isOpen(i) -> i : oldest);
    if
    :: i < m && isSendable(i) -> before = id[i]; beforeCount++
    :: else
    fi
  }
}

inline settle(m, how) {
  sender.state[m] = how; sender.settledId = id[m]; sender.settledCount = number[m];
  isConfirmed[m] = false
}

inline removeConfirmed() {
  for (i : 1 .. MESSAGES) {
    if
    :: isConfirmed[i] && sender.state[i] == stored -> settle(i, succeeded)
    :: else
    fi
  }
}

inline loseOwner() {
  for (i : 1 .. MESSAGES) {
    sender.state[i] = (sender.state[i] == unsaved -> 0 : sender.state[i]);
    isConfirmed[i] = false; answer[i] = 0
  }
}

inline reportGap() {
  printf("a gap is reported\n");
  promise(NO_FALSE_GAP, isRestored);
  gapReported = true
}

#ifdef DEAD_LETTERS
#define hasHook(m) (m > 2)
#else
#define hasHook(m) true
#endif
#define mayFollowFailure(m) (!hasHook(m - 1))

/* A message that the sender calls its oldest lets the receiver forget the failures before it. */
inline settleFailures() {
  for (i : 1 .. MESSAGES) {
    receiver.settledFailureId = (receiver.isRecordedAsFailed[i] -> id[i] : receiver.settledFailureId);
    receiver.isRecordedAsFailed[i] = false
  }
}

inline receive(m, isOldest, refuses, answerArrives) {
#ifdef COUNT_INSTEAD_OF_PREVIOUS
  follows = countBefore[m] == receiver.count;
#else
  follows = previous[m] == receiver.lastId;
#endif
  if
  :: id[m] <= receiver.lastId ->
#ifdef FORGET_SILENTLY
     verdict = (receiver.isRecordedAsFailed[m] -> failed : ok)
#else
     verdict = (receiver.isRecordedAsFailed[m] -> failed
                : (id[m] <= receiver.settledFailureId -> forgotten : ok))
#endif
#if defined(IGNORE_PREVIOUS)
  :: id[m] > receiver.lastId && !isOldest && receiver.lastFailed -> verdict = 0
#elif defined(GO_PAST_FAILURE) || defined(GO_PAST_HOOK)
  :: id[m] > receiver.lastId && !isOldest && !follows -> verdict = 0
#else
  :: id[m] > receiver.lastId && !isOldest && (!follows || (receiver.lastFailed && !mayFollowFailure(m))) ->
     verdict = 0
#endif
#ifdef FAILURE_NOT_RECORDED
  :: id[m] > receiver.lastId && refuses -> verdict = failed
#endif
#ifdef ANSWER_BEFORE_COMMIT
  :: id[m] > receiver.lastId && refuses -> verdict = ok
#endif
  :: else ->
     if
     :: !follows -> reportGap()
     :: else
     fi;
     for (i : 1 .. MESSAGES) {
       promise(IN_ORDER, refuses || i <= m || !receiver.applied[i]);
       promise(HOOK_FIRST, isRestored || !hasHook(i) || !receiver.isRecordedAsFailed[i]
               || sender.state[i] == handedBack);
       promise(GAP_SHOWN, gapReported || i >= m
               || (receiver.applied[i] -> sender.state[i] != 0 : sender.state[i] != succeeded))
     }
     if
     :: !refuses ->
        promise(ONCE, !receiver.applied[m] && sender.state[m] != handedBack);
        promise(DURABLE, sender.state[m] != 0 && sender.state[m] != unsaved);
        receiver.applied[m] = true
     :: else
     fi;
#ifdef GO_PAST_FAILURE
     settleFailures();
#else
     if
     :: isOldest -> settleFailures()
#ifdef ONLY_LAST_FAILURE
     :: else -> for (i : 1 .. MESSAGES) { receiver.isRecordedAsFailed[i] = false }
#else
     :: else
#endif
     fi;
#endif
     receiver.isRecordedAsFailed[m] = refuses;
     receiver.lastId = id[m]; receiver.count = countBefore[m] + 1; receiver.lastFailed = refuses;
     verdict = (refuses -> failed : ok)
  fi;
  printf("the receiver gets %d, and answers %e\n", m, verdict);
  answer[m] = (answerArrives && isOpen(m) && verdict != 0 -> verdict : answer[m]);
  endStep()
}

/* The sender acts on the answer to its oldest open message. */
inline takeAnswer(m) {
  survey(m);
  if
  :: oldest == m && answer[m] == failed ->
     printf("the sender's hook hears that %d failed\n", m);
     promise(ONCE, !receiver.applied[m]);
#ifndef HOOK_BEFORE_REMOVAL
     removeConfirmed();
#endif
#ifdef GO_ON_BEFORE_HOOK_COMMITS
     isConfirmed[m] = true
#else
     settle(m, handedBack)
#endif
  :: oldest == m && answer[m] != failed ->
     if
     :: answer[m] == forgotten -> reportGap()
     :: else
     fi;
     printf("the sender confirms %d\n", m);
     promise(NOT_LOST, receiver.applied[m] || answer[m] == forgotten || gapReported);
     isConfirmed[m] = true
  :: else
  fi;
  answer[m] = (oldest == m -> 0 : answer[m]);
  endStep()
}

inline send(m) {
  survey(m);
  printf("the sender sends %d\n", m);
  previous[m] = before; countBefore[m] = beforeCount;
  wasSent[m] = wasSent[m] || oldest != m; wasSentAsOldest[m] = wasSentAsOldest[m] || oldest == m;
  endStep()
}

#define ARRIVALS(m, sent, isOldest) \
  :: d_step { sent[m] -> receive(m, isOldest, false, false) } \
  :: d_step { sent[m] -> receive(m, isOldest, false, true) } \
  :: d_step { sent[m] -> receive(m, isOldest, true, false) } \
  :: d_step { sent[m] -> receive(m, isOldest, true, true) }

#define STEPS(m) \
  :: d_step { isOpen(m) -> send(m) } \
  :: d_step { isOpen(m) && answer[m] != 0 -> takeAnswer(m) } \
  ARRIVALS(m, wasSent, false) \
  ARRIVALS(m, wasSentAsOldest, true)

inline copySender(from, to) {
  for (i : 1 .. MESSAGES) { to.state[i] = (from.state[i] == unsaved -> 0 : from.state[i]) }
  to.count = from.count; to.settledId = from.settledId; to.settledCount = from.settledCount
}

inline copyReceiver(from, to) {
  for (i : 1 .. MESSAGES) {
    to.applied[i] = from.applied[i]; to.isRecordedAsFailed[i] = from.isRecordedAsFailed[i]
  }
  to.lastFailed = from.lastFailed; to.lastId = from.lastId; to.count = from.count;
  to.settledFailureId = from.settledFailureId
}

active proctype world() {
  Sender noSender; Receiver noReceiver;
  do
  STEPS(1) STEPS(2) STEPS(3) STEPS(4)
  :: d_step {
       made < MESSAGES && sender.state[made] != unsaved ->
       made++; sender.state[made] = unsaved; number[made] = sender.count + 1;
#ifdef ID_WITHOUT_EPOCH
       id[made] = number[made];
#else
       id[made] = epoch * SLOTS + number[made];
#endif
       printf("a turn makes message %d\n", made)
     }
  :: d_step {
       sender.state[made] == unsaved ->
       sender.state[made] = stored; sender.count++; printf("that turn commits\n")
     }
  :: d_step { printf("confirmed messages leave the outbox\n"); removeConfirmed(); endStep() }
#ifdef DELETION_FORGETS
  :: d_step { printf("the receiver is deleted\n"); receiver.lastId = 0; receiver.lastFailed = false }
#endif
#ifdef RESTORE
  :: d_step { !hasSenderCopy && !isRestored -> hasSenderCopy = true; copySender(sender, senderCopy); printf("the sender is copied\n"); endStep() }
  :: d_step { !hasReceiverCopy && !isRestored -> hasReceiverCopy = true; copyReceiver(receiver, receiverCopy); printf("the receiver is copied\n"); endStep() }
  :: d_step {
       hasSenderCopy && hasReceiverCopy && !isRestored ->
       printf("both are restored\n");
       isRestored = true; epoch++; loseOwner();
       copySender(senderCopy, sender); copyReceiver(receiverCopy, receiver);
       copySender(noSender, senderCopy); copyReceiver(noReceiver, receiverCopy);
       for (i : 1 .. MESSAGES) { wasSent[i] = false; wasSentAsOldest[i] = false; previous[i] = 0; countBefore[i] = 0 }; endStep()
     }
#else
  :: d_step { failovers < FAILOVERS -> failovers++; epoch++; loseOwner(); printf("the sender fails over\n"); endStep() }
#endif
  od
}
