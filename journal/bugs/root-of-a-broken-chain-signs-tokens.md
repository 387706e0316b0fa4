# The root of a chain with a gap could sign tokens

A tester found it by reading.

## How it showed

In a unit test, a key file with a certificate and a root, but no intermediate, gave both keys.

## Cause

`PemKeys` [left out](second-pem-key-is-ignored.md) only a certificate that had issued another in the file.

## Fix

It ranks the remaining certificates by where they can stand in a chain: a leaf, an intermediate, a root, or a key that signs only certificates. Only the first rank that the file has counts, and the others are logged.

The first fix looked only at key usage, and so let in a root that names none. Refusing every authority would not do, since OpenSSL marks any self-signed certificate as one.

## Cost

A self-signed signer beside a signer with a chain has to be listed as a public key.

## Test

`SigningKeysTest`.
