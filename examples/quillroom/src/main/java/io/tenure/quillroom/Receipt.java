package io.tenure.quillroom;

/** The number of the event that a call caused, by which the caller knows it among the others. */
public record Receipt(long seq) {}
