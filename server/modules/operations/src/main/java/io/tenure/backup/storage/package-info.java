/** The places where a backup can lie: a folder, or a bucket of an S3-compatible store. */
package io.tenure.backup.storage;
