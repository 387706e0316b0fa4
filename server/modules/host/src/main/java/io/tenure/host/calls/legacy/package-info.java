/**
 * Finishes turns that an earlier release has left half done, without paying twice. Nothing here
 * acts on work that this release has begun.
 */
package io.tenure.host.calls.legacy;
