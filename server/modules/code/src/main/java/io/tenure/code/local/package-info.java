/** A host's copies of bundles, on its disk and in its memory. */
package io.tenure.code.local;
