# An EventSource gave up for good after a cut

A tester found it.

## How it showed

An edge that was cut off ended its streams of events, so that their clients would resume. They got 503, and never tried again.

## Cause

By its standard an `EventSource` fails on any status but 200.

## Fix

A `GET` with `Accept: text/event-stream` and a `Last-Event-ID` gets an empty stream in place of a refusal that may be retried. A first request still gets the refusal, which its page can show.

## Tests

`EventsResponseTest`, and `checks/defects/field/event-source-ends-for-good-after-a-cut.js`.
