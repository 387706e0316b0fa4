/** A user's own types, well and badly behaved. */
package io.tenure.system.apps;
