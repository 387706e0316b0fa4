package io.tenure.api;

/**
 * Why a message or an effect did not succeed.
 *
 * @param code the code of a {@link Rejected}, or {@code rejected} if it had none; otherwise {@code
 *     object_failed}, {@code bad_request}, {@code unknown_type}, {@code unknown_method}, {@code
 *     effect_failed}, {@code cancelled} or {@code timeout}
 * @param data that of a {@link Rejected}, or null
 */
public record Failure(String code, String detail, Json data) {}
