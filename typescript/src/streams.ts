import { refusal, turns } from "./worker/running.js";
import { turnOf } from "./worker/turn.js";
import { streamedResponse } from "./worker/web.js";

/**
 * A response for `onRequest` whose body is what an effect writes. This turn must have started the
 * effect. The body ends once the effect has returned and `onEffect` is saved. If the effect fails or
 * its owner is lost, the response is broken off, so that no client takes a part for the whole.
 */
export function streamOf(effectKey: string, contentType: string, init?: ResponseInit): Response {
  const turn = turns.getStore();
  if (turn === undefined) {
    throw refusal("only a turn can stream an effect");
  }
  turnOf(turn.owner).tell("streamEffect", effectKey);
  return streamedResponse(`effect ${effectKey}`, contentType, init);
}

/**
 * A response for `onRequest` with the object's events after this one, as server-sent events, for as
 * long as the client listens. A client that sends `Last-Event-ID` resumes from there instead.
 */
export function eventStream(after: number, init?: ResponseInit): Response {
  if (!Number.isSafeInteger(after) || after < 0) {
    throw refusal("an event's number is a whole number, and not negative");
  }
  return streamedResponse(`events ${after}`, "text/event-stream", init);
}
