# A stranger stalled an edge with requests that are dear to parse

It was found by a tester who attacked the nodes as a client. A first fix refused the tester's three kinds of request.
A reviewer who tried to break that fix found the chunk extensions, the tiny records of TLS and the cause of the lost direct memory, and made a second fix.

## How it showed

A stranger without a token sent requests within all limits on 1,000 connections (`checks/defects/stranger-stalls-an-edge-with-costly-requests.js`).
With one header folded over 15,000 lines, an honest write at that edge took 59 s. With SETTINGS frames of 2,700 entries it took over 60 s, and the edge ran out of direct memory. With queries of 13,000 parameters it took up to 11 s.

## Cause

Netty copies a folded header's value for each line, all in one step, and those lines did not count as headers. A connection may decode 64 frames in a turn, however dear they are. A socket's query is parsed several times before its token is checked.
Time was judged only between requests, so chunks with thousands of extensions were as dear as frames. Nothing limited how many records of TLS a turn decrypted.

The direct memory was filled by connections that were already closed. Netty reads a socket to its end when the client hangs up. The connection was then shed, and no longer counted.
But Netty frees a decoder's buffer in a task, which runs only after all ready sockets have been read. So each of them could fill the same room in the budget again.

## Fix

A request with a folded header or trailer gets a 400, as RFC 9112 allows, and so does a query of over 256 parameters. A SETTINGS frame of over 64 entries closes its connection.

The second fix is for the class:

- After a turn's first 12 steps, time is judged before every frame and chunk. A step of over 12 KiB within a body ends the turn.
- A turn decrypts at most 64 records of TLS that are under 1 KiB. The socket is not read while others wait.
- A connection's undecoded input, its encrypted input and its half-read body are freed at the moment that it closes.
- A socket's query is parsed once for its route, and once to see whether its token needs a check. A path is split into at most four parts.

Ending the turn after any large step was tried first. That made an honest request with a large head queue, which `RequestMemoryTest` showed.

A tester showed that counting every record kept an honest upload of 1 MB waiting for 13 s at a flooded edge (`checks/defects/large-upload-starves-at-a-busy-edge.js`). So only tiny ones count, as `TlsHalfCloseTest.oneReadBringsAnUpload…` shows.
The script then exited with 0, but its slowest upload still took 8.5 s, against 3.4 s at 65f5cc67. The steps of a body are now timed, which may be the rest.

## Cost

A client that folds headers, which HTTP has deprecated, is no longer served. A request with many chunks, or in many small records, may need more turns than before.

A flood still slows an edge in proportion to its connections, since each gets a turn. A half-read block of HTTP/2 headers, at most 120 KiB, is still freed only by Netty's task.

## Tests

Seven cases of `CostlyRequestsTest` fail without the fix. The script's three ways now exit with 0, and the slowest honest writes took 2.9, 0.6 and 1.9 s.
Under a flood of SETTINGS frames with 64 entries each it took 2.2 s. No run was short of direct memory.

Six more cases of `CostlyRequestsTest` and three of `TlsHalfCloseTest` fail without the second fix. The script has four more ways: `extensions`, `hpack`, `escapes` and `hangup`. Their slowest honest writes took 2 to 4 s. The way `hangup` has never shown the loss of memory.
To confirm the cause of that loss, we lifted the limit on SETTINGS and the timing of frames, and ran `settings` twice. The log named OutOfMemoryError 23 times without the prompt freeing, and never with it.
The tiny records of TLS were shown only in those tests, and not with a flood.
