/**
 * Turns the Java values that an object stores into bytes, and back.
 *
 * <p>The guarantee: a value comes back as it was written, or an {@link
 * io.tenure.runtime.values.UnfitValue} says which member of which type is in the way. That holds
 * when the classes have changed in between, because every stored value names its members and the
 * kind of each, and what a reader has no place for is never written over.
 *
 * <p>{@link io.tenure.runtime.values.ValueCodec} is the way in, and {@code Tag} describes the
 * stored format. Any thread may use a codec. Encoding and decoding run the user's constructors, so
 * they belong inside a turn.
 */
package io.tenure.runtime.values;
