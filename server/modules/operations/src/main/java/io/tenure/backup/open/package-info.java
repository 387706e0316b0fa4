/**
 * Objects' data in open forms: the feed of changes, exports and imports. All three write an entry
 * of the state alike. See docs/changes.md.
 */
package io.tenure.backup.open;
