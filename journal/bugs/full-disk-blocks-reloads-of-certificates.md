# A full disk blocked reloads of certificates

The tester of the operator's tools found it by reading.

## How it showed

After a new `ca.crl`, a node that could not write its data folder loaded no renewed certificate and no new authority.

## Cause

Each reload began by saving the revocations, and failed with that. A failed write also left its temporary file behind.

## Fix

`Revocations` retries the save by itself each second, and `status` warns until it succeeds. Temporary files are removed.

## Cost

None.

## Test

`MutualTlsTest.aRevocationCannotBeSaved_aRenewedCertificateIsStillLoaded_andItIsSavedLater`.
