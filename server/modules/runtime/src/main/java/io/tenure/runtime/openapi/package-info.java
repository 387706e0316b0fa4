/**
 * Describes an application's types as an OpenAPI document. Inspecting a value's class may run the
 * user's code, so this happens inside a turn, on whichever thread runs that.
 */
package io.tenure.runtime.openapi;
