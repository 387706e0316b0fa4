package io.tenure.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Opens {@link DurableObject#onRequest} to anybody, without a token and from any page. The handler
 * then has to judge each request itself, by a signature or a secret link for example.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Public {
  /**
   * The paths that are open, such as {@code "/webhook"}. One that ends in a slash and a star stands
   * for all paths below it. Any other path still needs a scope for the object.
   */
  String[] paths() default {"/*"};

  /**
   * Whether a request to these paths may reach an object that does not exist yet. Anybody can then
   * make the cluster store new names. Otherwise such a request gets 404, and no code runs.
   */
  boolean creates() default false;
}
