package io.tenure.security.peers;

import com.google.protobuf.ByteString;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.security.tokens.AdminTokens;
import io.tenure.security.tokens.Scopes.Access;
import io.tenure.security.tokens.TokenKey;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.OperatorKey;
import io.tenure.wire.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * How far each node may act for an operator, where nodes have certificates. Any thread may ask.
 *
 * <p>A store or a coordinator may by its certificate. An edge or a host must also show that it has
 * one of the coordinators' admin tokens, by a signature with that token's {@link TokenKey}. The map
 * has the public keys, so a host can check an edge without having the token itself. See
 * journal/warrants.md.
 */
public final class Warrants {
  /** The best key among these tokens, by these keys of the map. */
  private record Choice(AdminTokens tokens, ClusterMap map, Optional<TokenKey> key) {}

  private final NodeIdentity self;

  /** Null without certificates, where no node is held to anything. */
  private volatile Supplier<AdminTokens> tokens;

  private volatile ClusterMap map = ClusterMap.getDefaultInstance();
  private volatile Choice choice = new Choice(AdminTokens.NONE, map, Optional.empty());

  public Warrants(NodeInfo self) {
    this.self = NodeIdentity.of(self);
  }

  public void enforceWith(Supplier<AdminTokens> own) {
    tokens = own;
  }

  public void follow(ClusterMap newest) {
    map = newest;
  }

  /** What this node has to tell the map. */
  public List<OperatorKey> keysToPublish() {
    if (tokens == null || !self.roles().contains(Role.COORDINATOR)) {
      return List.of();
    }
    return tokens.get().keys().entrySet().stream()
        .map(
            it ->
                OperatorKey.newBuilder()
                    .setPublicKey(it.getKey().publicKey)
                    .setIsReadOnly(it.getValue() != Access.WRITE)
                    .build())
        .toList();
  }

  /** The key with which this node signs its warrants, if it needs any and has one that counts. */
  public Optional<TokenKey> ownKey() {
    if (tokens == null || isReplica(self)) {
      return Optional.empty();
    }
    AdminTokens own = tokens.get();
    ClusterMap present = map;
    Choice last = choice;
    if (!isSame(last.tokens(), own) || !isSame(last.map(), present)) {
      Optional<TokenKey> best =
          own.keys().keySet().stream()
              .filter(key -> accessOf(key.publicKey, present) != Access.NONE)
              .max(Comparator.comparing(key -> accessOf(key.publicKey, present)));
      last = new Choice(own, present, best);
      choice = last;
    }
    return last.key();
  }

  /** What the peers let this node do. A cluster without shards has yet to publish its keys. */
  public Access ownAccess() {
    return tokens == null || map.getGroupsCount() <= 1
        ? Access.WRITE
        : accessOf(self, ownKey().map(key -> key.publicKey).orElse(ByteString.EMPTY));
  }

  /** The key is that of a genuine warrant from this node, or empty. */
  public Access accessOf(NodeIdentity node, ByteString provedKey) {
    ClusterMap present = map;
    // Until the sixth format, nodes of a release that sends no warrants may still run.
    if (isReplica(node) || present.getFormat() < Formats.SIXTH) {
      return Access.WRITE;
    }
    Access proved = accessOf(provedKey, present);
    // A host can load every object anyway.
    return proved == Access.NONE && node.roles().contains(Role.HOST) ? Access.READ : proved;
  }

  private static Access accessOf(ByteString publicKey, ClusterMap map) {
    return map.getOperatorKeysList().stream()
        .filter(key -> key.getPublicKey().equals(publicKey))
        .map(key -> key.getIsReadOnly() ? Access.READ : Access.WRITE)
        .min(Comparator.naturalOrder())
        .orElse(Access.NONE);
  }

  private static boolean isReplica(NodeIdentity node) {
    return node.roles().contains(Role.STORE) || node.roles().contains(Role.COORDINATOR);
  }

  /** This is asked for every write to a link, and comparing two maps would take far too long. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSame(Object one, Object other) {
    return one == other;
  }
}
