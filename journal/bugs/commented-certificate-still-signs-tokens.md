# A certificate that was commented out still signed tokens

Found by the tester of clients and connectors.

## How it showed

An operator put `#` before each line of the certificate in `--jwt-keys`, and added a new one below. The edge went on accepting the old key, and refused the new one.

## Cause

The library takes the first marker anywhere in the text, and skips what is not base64.

## Fix

Lines of comment are dropped first. A file that has nothing else refuses every token, as an empty one does.

## Cost

None.

## Tests

`SigningKeysTest`, and the script of this name.
