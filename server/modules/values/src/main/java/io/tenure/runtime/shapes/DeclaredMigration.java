package io.tenure.runtime.shapes;

import com.google.protobuf.ByteString;

/**
 * One SQL migration of a type, as a deploy compares it.
 *
 * @param earlierChecksum of the kind that older databases have
 * @param isReplacement whether it stands for a withdrawn one
 * @param unknownName SQLite's complaint about a name in double quotes that it takes for a text, or
 *     empty
 */
public record DeclaredMigration(
    String type,
    int version,
    ByteString checksum,
    ByteString earlierChecksum,
    boolean isReplacement,
    String unknownName) {}
