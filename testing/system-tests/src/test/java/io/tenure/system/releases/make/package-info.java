/** Makes a set of stored data with an earlier release's programs. No test runs this. */
package io.tenure.system.releases.make;
