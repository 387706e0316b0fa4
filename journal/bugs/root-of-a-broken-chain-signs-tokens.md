# The root of a chain with a gap could sign tokens

A tester found it by reading.

## How it showed

In a unit test, a key file with a certificate and a root, but no intermediate, gave both keys.

## Cause

`PemKeys` [left out](second-pem-key-is-ignored.md) only a certificate that had issued another in the file.

## Fix

It also leaves out one whose key usage allows signing certificates but not data, unless the file has no other kind of certificate.

## Cost

Whoever signs tokens with such a key, and lists other certificates too, has to list it as a public key.

## Test

`SigningKeysTest.aChainLacksItsIntermediate_aRootThatIsOnlyForCertificatesSignsNoTokens`.

## What is open

A root that names no key usage, or may sign data too, still counts if the intermediate is missing. Nothing in the file tells it from a second, self-signed signer, which OpenSSL marks as an authority by default. `SigningKeysTest` has a case that is expected to fail.
