# A first write runs beside a read in a transfer

**Found by** the tester of ownership and placement. A slow read of an unwritten, generated name was still running when its first write ran in the transfer's target.

**Cause.** While shares were closing, a trial's renewals were declined before `TrialLeases` saw them, so its lease lapsed.

**Fix.** That check is part of `mayGrant`, where a declined renewal is still noted. The transfer now waits for the read.

**Test.** `TransferWaitsTest.anUnwrittenNameIsBeingRead_itsShareStaysUntilTheReadHasEnded`.
