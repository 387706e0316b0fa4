/**
 * Describes what a version of an application stores, in the same terms for every language, and says
 * whether values that one version has written keep their meaning under another.
 */
package io.tenure.runtime.shapes;
