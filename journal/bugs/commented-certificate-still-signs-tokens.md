# A certificate that was commented out still signed tokens

Found by the tester of clients and connectors.

## How it showed

An operator put `#` before each line of the certificate in `--jwt-keys`, and added a new one below. The edge went on accepting the old key, and refused the new one.

## Cause

The library takes the first marker anywhere in the text, and skips what is not base64.

## Fix

Lines that begin with `#` are dropped first, and so is a `BEGIN` marker that follows other text. A file that has only such comments refuses every token, as an empty one does.

The first fix also dropped lines that begin with `//`. The tester of that fix showed that one line of base64 in 4,096 does.

## Cost

None.

## Tests

`SigningKeysTest`, and the script of this name.
