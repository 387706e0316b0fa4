/** Programs that call other objects, and fail or are cut short halfway, on real processes. */
package io.tenure.system.calls;
