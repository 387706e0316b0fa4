/** The public interface, on clusters where nothing fails. */
package io.tenure.system.contract;
