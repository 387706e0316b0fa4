/**
 * Runs the fuzzers, which lie beside the decoders that they attack. Each is a class with Jazzer's
 * {@code fuzzerTestOneInput}, and runs on the calling thread alone.
 */
package io.tenure.fuzz;
