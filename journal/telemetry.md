# Metrics by method, traces and logs

## The problem

An operator could see that a cluster was slow, but not for which type or method, nor where one call had spent its time. `promtool check metrics` failed, because none of Tenure's metrics had a help text and two of
Micrometer's names break Prometheus's rules. The logs were text only. Whatever we added had to leave a warm write as cheap as it was.

The costs below come from `TelemetryCosts`: one thread's CPU time for each call, as the median of 101 rounds, in two runs on a busy machine. A whole counter write costs the cluster more than 50,000 ns.
We did not run `peak` with and without these changes, since a difference of this size is far below its noise.

## Metrics by type and method are kept at the host

The edge is the obvious place, because it sees the wait that the client sees. But an edge does not know which types and methods exist, so any client could create series without end by calling made-up names.
It could learn from the replies which names are real, but then every edge would export a histogram for every method, and a large cluster has hundreds of edges.

The host has already checked the type and the method by the time it takes a call, so the number of series is bounded by the application. A cap of 256 methods covers very large applications. The price is that the histogram
leaves out the way between edge and host, and any time spent waiting out a failover. The edge's own histogram, which has no labels, still shows those.

A host's other metrics have a label for each of its loops. That would multiply these series by up to 16, so the loops share them. Recording one call in Micrometer's timer and two counters costs **186 to 206 ns** and allocates nothing.
Arrays that each loop owns would be cheaper, but would need an exporter of our own to save a few tenths of a percent, so we did not build them.

One mistake was caught while merging. A socket's call to an unknown method used to be refused before it became a request. It now goes on, so that its refusal can be recorded under its key, and it would have been given a series.
`TelemetryTest` calls made-up names and looks for them in `/metrics`. Its first version made only HTTP calls, and still passed with the guard removed.

Help texts are in one file, and a filter attaches them. The alternative was a description at each of about sixty registrations, most of them one-liners in protocol logic.

## The edge decides what is traced, before the SDK is asked

The usual way to use OpenTelemetry is to start a span for every call, and let the SDK's sampler decline most of them. We measured that against deciding first:

| For one call | CPU | Allocated |
|---|---|---|
| One span that the SDK's sampler declines | 346 to 349 ns | 280 bytes |
| Deciding first, and using a shared empty span | 7 to 10 ns | nothing |
| A traced write's four spans, without their export | about 1,900 ns | 3,360 bytes |

So `Tracing` looks at one digit of the `traceparent`, and parses the header only for a call that it means to trace. An untraced call sends no context to the host, since no other service gets a call from there that could use it.
The first version drew for `--trace-ratio` only if that digit did not ask for a trace. A malformed header that ended in `01` was then never traced at all, although W3C says to treat it as absent. A unit test found that.

Any client can set the sampled flag on every call. That would cost the spans, and it would also stop identical reads from sharing a call, since each traced read needs its own. Hence the cap on traces a second at each edge.

**The `commit` span is recorded by the host, and stores record nothing.** One batch carries the commits of many calls, and a shard logs it as it is. Trace context in a commit would therefore be written to three disks, and the leader
would have to search every batch for it. The host knows when the commit left and when it was durable, which is what the caller waited for. What the trace cannot show is how that time divides between the network and the disks.

## JSON logs are a second SLF4J provider

Logback has a JSON encoder, but adopting it would have replaced the text logger everywhere: in the flags that set levels, in the simulated schedules, and on the class path of users' own tests.
The provider that we wrote instead only formats lines, with Jackson, and asks the text logger which levels are on. SLF4J chooses its provider once, so a node fails at once if anything has asked for a logger before the flag was read.

Object code prints to standard output, and OpenTelemetry's exporter logs through `java.util.logging`. One such line of text would break a log shipper, so both are routed through the provider too.
