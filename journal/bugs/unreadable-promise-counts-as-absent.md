# An unreadable promise or decision counted as absent

The review of ac941e04 found it by reading.

## How it showed

It was never seen in a cluster. A callee whose stored promise could not be read went on without it, so a transaction could apply in some objects only.

## Cause

`TransactionRows` logged such a row and passed over it.

## Fix

The object refuses every call with a retryable error that says why.

## Cost

Such an object serves nobody until its rows are sound again. Storage has checksums, so it takes a bug or a forged commit.

## Tests

`TurnOutputTest.aPromiseCannotBeRead_theCalleeAnswersNobody`.
