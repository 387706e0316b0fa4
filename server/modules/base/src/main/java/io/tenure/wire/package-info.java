/**
 * The messages through which roles meet, generated from {@code src/main/protobuf}, and the two
 * ports that carry them. Messages are immutable, so any thread may hold one.
 */
package io.tenure.wire;
