# An unreadable revocation list was ignored in silence

The tester of the runbook found it.

## How it showed

A cluster's first `ca.crl` was installed with a mode that the nodes could not read. Nothing was logged, `status` found nothing wrong, and the revoked edge went on writing.

## Cause

`Reloading` saw no difference between a missing file, an unreadable one and an empty one.

## Fix

It compares the reason why a file could not be read too, so the loader runs and its failure shows in `status`.

## Cost

None.

## Tests

`WithdrawalTest.anOptionalFileAppearsEmptyOrUnreadable_thatIsReported`.
