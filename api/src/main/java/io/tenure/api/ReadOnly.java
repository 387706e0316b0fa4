package io.tenure.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

// Lets a method answer GET and read-only tokens, and lets identical reads share one call: 43,328 of
// 50,000 did as a big room filled. Off because the runtime cannot know that a method never writes.
// Put it on every method that only reads. See journal/big-rooms.md.
/**
 * Promises that a method neither writes nor emits, so that it may also be called with {@code GET}.
 * A turn that breaks the promise fails.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface ReadOnly {}
