# A second PEM key in `--jwt-keys` was ignored

The tester of clients and connectors found it by reading.

## How it showed

In a file with a certificate, only the first certificate counted. A file with two public keys was refused as "Not a public/private key pair".

## Cause

The whole file went to a parser that returns one key.

## Fix

`PemKeys` reads every public key and certificate. It leaves out a certificate that has issued another one in the file, or a file with a whole chain would let its authorities sign tokens.

## Cost

A further key that was ignored now counts.

## Test

`SigningKeysTest.aFileHasACertificateAndTwoKeys_eachKeyCounts` and `aFileHasACertificateAndItsIssuer_theIssuerSignsNoTokens`.
