/** An object type with a capacity that is small and known, so that it is easy to overload. */
package io.tenure.mill;
