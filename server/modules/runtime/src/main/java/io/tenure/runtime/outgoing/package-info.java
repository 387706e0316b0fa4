/**
 * What object code asks of other objects and of the outside world: messages, calls and effects.
 * This package turns them into bytes and back. The host, or a test's stand-in for it, carries them
 * out.
 */
package io.tenure.runtime.outgoing;
