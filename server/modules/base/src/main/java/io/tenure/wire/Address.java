package io.tenure.wire;

/**
 * One mailbox on one node.
 *
 * @param gateway the node through which messages to and from it pass, or empty if they go directly.
 *     An answer to a sender's address thus goes back the way that the message came. It is the same
 *     mailbox by any way, so the gateway does not count in {@link #equals}
 */
public record Address(String node, int mailbox, String gateway) {
  private static final int MEMBER = 1;
  private static final int HOST = 2;
  private static final int RAFT = 3;
  private static final int MAP_CONFIRMATION = 6;
  private static final int GATEWAY_INTAKE = 7;
  private static final int ADMIN = 8;
  private static final int GATEWAY = 9;
  private static final int CODE = 10;
  private static final int DEPLOY_RELAY = 11;
  private static final int BACKUP_RELAY = 12;
  private static final int RETURNING_LOAD = 13;
  private static final int DEATH_NEWS = 14;
  private static final int RESPITE = 15;
  private static final int FIRST_EDGE_LANE = 16;
  private static final int FIRST_HOST_LANE = 512;
  private static final int FIRST_GROUP = 1024;

  public Address(String node, int mailbox) {
    this(node, mailbox, "");
  }

  /** The part of every node that keeps its copy of the cluster map. */
  public static Address member(String node) {
    return new Address(node, MEMBER);
  }

  public static Address host(String node) {
    return new Address(node, HOST);
  }

  /** Where all Raft traffic for a node arrives. */
  public static Address raft(String node) {
    return new Address(node, RAFT);
  }

  /** The part of a store that asks the coordinators whether its copy of the map is current. */
  public static Address mapConfirmation(String node) {
    return new Address(node, MAP_CONFIRMATION);
  }

  /** The part of every node that takes an operator's questions to the coordinator. */
  public static Address admin(String node) {
    return new Address(node, ADMIN);
  }

  /** The part of a node that takes the backup and restore commands' questions to the groups. */
  public static Address backupRelay(String node) {
    return new Address(node, BACKUP_RELAY);
  }

  /** The part of a host that fetches and loads deployed code. */
  public static Address code(String node) {
    return new Address(node, CODE);
  }

  /** The part of an edge that takes the deploy command's requests to hosts and shards. */
  public static Address deployRelay(String node) {
    return new Address(node, DEPLOY_RELAY);
  }

  /** The part of a host that hears of other hosts' deaths. */
  public static Address deathNews(String node) {
    return new Address(node, DEATH_NEWS);
  }

  /** The part of a host that asks others whether they could take its objects. */
  public static Address respite(String node) {
    return new Address(node, RESPITE);
  }

  /** The part of a new host that asks others whether they still serve its objects. */
  public static Address returningLoad(String node) {
    return new Address(node, RETURNING_LOAD);
  }

  /** The part of an edge in a region that passes messages between sites and hosts. */
  public static Address gateway(String node) {
    return new Address(node, GATEWAY);
  }

  /** The part of a host that takes what gateways carry to it. */
  public static Address gatewayIntake(String node) {
    return new Address(node, GATEWAY_INTAKE);
  }

  public static Address edgeLane(String node, int lane) {
    return new Address(node, FIRST_EDGE_LANE + lane);
  }

  /** From where one of a host's loops calls other objects. */
  public static Address hostLane(String node, int loop) {
    return new Address(node, FIRST_HOST_LANE + loop);
  }

  /** A node's replica of a shard, of a directory partition or of the cluster map. */
  public static Address replica(String node, int group) {
    return new Address(node, FIRST_GROUP + group);
  }

  public boolean isHost() {
    return mailbox == HOST;
  }

  public boolean isGateway() {
    return mailbox == GATEWAY;
  }

  public boolean isEdgeLane() {
    return mailbox >= FIRST_EDGE_LANE && mailbox < FIRST_HOST_LANE;
  }

  public boolean isDirect() {
    return gateway.isEmpty();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Address it && mailbox == it.mailbox && node.equals(it.node);
  }

  @Override
  public int hashCode() {
    return 31 * node.hashCode() + mailbox;
  }
}
