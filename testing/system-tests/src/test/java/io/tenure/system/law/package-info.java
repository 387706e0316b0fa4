/** Jurisdictions and erasure, judged by searching every file for marked text. */
package io.tenure.system.law;
