/** Opens the data that each earlier release has stored. See testing/old-releases. */
package io.tenure.system.releases;
