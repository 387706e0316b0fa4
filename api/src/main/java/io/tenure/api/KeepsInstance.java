package io.tenure.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a type that keeps state in plain fields, as many libraries do, or that uses {@linkplain
 * DurableObject#turnScheduler timers}. Its turns wait for state that is not in memory, instead of
 * running again on a new instance.
 *
 * <p>The instance is still replaced when the object sleeps or changes its owner, and after a run
 * that is thrown away: one that fails, is rejected after it has written something or changed a
 * timer, or calls another object. Its timers end with it.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface KeepsInstance {
  /**
   * Whether a new instance can serve the raw sockets of an earlier one, from {@link
   * DurableObject#openSockets} and their attachments. If not, they close with the instance.
   */
  boolean resumesSockets() default false;
}
