# Revocations that ran at once lost one

Found by the tester of the operator's tools.

## How it showed

Three `cert revoke` commands ran at once, and all exited with 0. The list lacked one of the three, and that edge went on writing.

## Cause

Each command read the list, added to it and replaced it, with no lock.

## Fix

They hold a lock on a file in the authority's folder meanwhile.

## Cost

None.

## Tests

`CertificateAuthorityTest`, and the script of this name, which uses real processes.
