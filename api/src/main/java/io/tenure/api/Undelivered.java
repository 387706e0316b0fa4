package io.tenure.api;

import java.util.Map;

/**
 * A message that its receiver has not applied, and never will. See {@link
 * DurableObject#onUndelivered}.
 *
 * @param type the receiver's type, as clients name it
 * @param name the receiver's name
 * @param arguments by the names of the method's parameters
 */
public record Undelivered(
    String type, String name, String method, Map<String, Json> arguments, Failure failure) {

  /** One argument, as in {@code argument("amount", Long.class)}. Null if it was null or absent. */
  public <T> T argument(String parameter, Class<T> parameterType) {
    Json value = arguments.get(parameter);
    return value == null ? null : value.as(parameterType);
  }
}
