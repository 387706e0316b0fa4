package io.tenure.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names an object's type, which otherwise follows from the name of its class. Objects are stored
 * under their type's name, so a class that is renamed needs this to keep them. A subclass does not
 * inherit it.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface TypeName {
  /** Up to 128 letters, digits, '-', '_' and '$', such as {@code "chat-room"}. */
  String value();
}
