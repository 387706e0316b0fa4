# Compressed upload is saved cut short

It was found by a tester.

## How it showed

Half of a compressed message was saved and confirmed.

## Cause

Inflating stopped at the first final block, and did not check how the input ended.

## Fix

It goes on with the same window, and refuses a message that ends within a block.

## Cost

A message has at most 1,024 final blocks.

## Test

`DeflateTest`.
