/**
 * The JSON form in which feeds and exports show stored values, and imports take them. None of this
 * needs an application's code. See docs/changes.md.
 */
package io.tenure.runtime.json;
