package io.tenure.runtime.outgoing;

/**
 * What a hook is to hear: that a message was not applied, or how an effect ended. The host passes
 * on these parts without reading them. Only the hook's turn parses the JSON in them, so whatever is
 * wrong with that can fail nothing but the turn.
 */
public record Report(Outgoing item, CallAnswer answer) {}
