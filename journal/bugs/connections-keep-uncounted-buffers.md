# Connections kept memory that nobody counted

The first two cases were found by the review of d105f5d5 that made the list of known bugs, and who found the others was not recorded.

## How it showed

These were found by measuring and by reading. None needs a token, except those on sockets.

- After a request with a line of 64 KiB, an idle connection kept that much in Netty's parser.
- A body in chunks or DATA frames of one byte kept every buffer that those had been read in.
- One byte after a large request or frame kept the decoder's whole buffer, of up to 4 MiB.
- 64 KB of empty headers became 2 MB of records. Tiny fragments and tiny unsent writes were counted without theirs.
- A call kept its `id`, of up to 4 MiB, its `Tenure-Home` and its `tracestate`, and an HTTP call kept its closed connection.
- TLS kept half a record, and queued its own messages.

## Cause

`Holding` counted the bytes that had been read since the last request, and the content of writes. That is not what is in memory.

## Fix

It now counts the capacity of each decoder's buffer, what has been decoded, and a fixed sum for each header, part and write. `TlsMeter` does the same in front of TLS. The parts of a body are copied. The parser is replaced after a request of over 2 KiB.
An `id` and a `Tenure-Home` of over 256 characters are refused, and a `tracestate` of over 512 is dropped. A call lets go of an HTTP connection that has closed.

## Cost

A body is copied once more. The three limits are new.

## Tests

`RequestMemoryTest`, `SocketMemoryTest` and `Http2ConnectionTest` have cases for the parser, chunks, DATA frames, leftover bytes, headers, fragments, writes, `id` and `Tenure-Home`. Each fails without the fix.
