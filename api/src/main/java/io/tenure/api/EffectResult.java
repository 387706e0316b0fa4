package io.tenure.api;

import java.util.Optional;

/**
 * How an effect ended. See {@link DurableObject#onEffect}.
 *
 * @param key what {@link DurableObject#startEffect} returned
 * @param effect a copy of the one that was started
 * @param value what it returned; null if it returned null, or failed
 */
public record EffectResult(String key, Effect effect, Json value, Optional<Failure> failure) {}
