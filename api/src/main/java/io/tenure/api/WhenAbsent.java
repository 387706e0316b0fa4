package io.tenure.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says what a member is in the values that were stored or sent before their class had it.
 *
 * {@snippet :
 * record Account(String id, @WhenAbsent("100") int limit, @WhenAbsent("'guest'") String role) {}
 * }
 *
 * <p>It has no effect on new instances, nor on what clients must send. An older value takes it at
 * each read until the value is written again, so keep it as it is.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface WhenAbsent {
  /** The member's JSON, such as {@code "null"} or {@code "[]"}. Text may have single quotes. */
  String value();
}
