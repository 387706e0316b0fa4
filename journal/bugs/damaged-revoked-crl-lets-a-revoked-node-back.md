# A damaged file of revocations was neither mended nor reported

Found by the tester of the operator's tools.

## How it showed

A node started with an empty `revoked.crl`. It did not save the revocations of its `ca.crl` again, and `status` was silent. After a restart with an older `ca.crl`, a revoked edge wrote again.

## Cause

The failure to read was only logged. A power loss could leave such a file, since keys, certificates and lists were written without a sync.

## Fix

Those files are synced. A damaged one is set aside, what the node knows is saved again, and `status` names the loss until an operator deletes the damaged file.

## Cost

Two syncs for each such file. A revocation that only the damaged file held is still lost.

## Tests

`MutualTlsTest`, and the script of this name. No test cuts the power.
