package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.cluster.AdminClient;
import io.tenure.schedules.cluster.AdminClient.Response;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.RarePath;
import java.time.Duration;
import java.util.List;

/** Joins, drains, cancelled drains and removals, through the admin interface of any node. */
record OperatorActions(Stage stage) {
  private static final int MOST_TRIES = 3;

  /** Long enough for every node to have started, and to have heard from its peers. */
  private static final Duration BEFORE_VOUCHING = Duration.ofSeconds(15);

  void join() {
    List<Node> spares = stage.cluster.nodes(node -> !node.wasEverStarted());
    if (!spares.isEmpty()) {
      join(stage.dice.anyOf(spares));
    }
  }

  void join(Node spare) {
    stage.trace.fault("%s joins", spare);
    stage.cluster.start(spare);
  }

  /** Most drains are cancelled, before or after the replicas have moved. */
  void drain(Aim aim) {
    stage.victim(aim.targets().and(this::isWorthDraining)).ifPresent(node -> drain(node, aim));
  }

  /** The cluster is free to refuse, and must if the node is still needed. */
  void remove() {
    stage.victim(node -> isRemovable(node) && stage.model.mayRemove(node)).ifPresent(this::remove);
  }

  /**
   * Two disks of a group that were emptied need an operator's word. It is true if it is given once
   * the faults are over, since the voter with the good copy then answers.
   */
  void vouchForEmptiedQuorums() {
    for (int tries = 0; tries < MOST_TRIES && mayNeedAWord(); tries++) {
      Scheduler.sleep(BEFORE_VOUCHING);
      for (Node node : stage.cluster.nodes(it -> it.isRunning() && !stage.cluster.isRemoved(it))) {
        AdminClient admin = stage.cluster.adminOf(node);
        String obstacles = admin.request("GET", "/readyz").body();
        // A node that drains says nothing else.
        if (obstacles.contains("which started empty")
            || (obstacles.contains("draining") && votesInAnEmptiedGroup(node))) {
          stage.trace.fault("%s is vouched for: %s", node, stage.cluster.vouchFor(node));
          stage.trace.count(RarePath.OPERATOR_VOUCHED);
        }
      }
    }
  }

  private boolean votesInAnEmptiedGroup(Node node) {
    return stage.observer.groups().stream()
        .anyMatch(group -> group.mayWaitForAnOperator() && group.votingNodes().contains(node.id()));
  }

  private boolean mayNeedAWord() {
    return !stage.trace.isSafetyBroken()
        && stage.observer.groups().stream().anyMatch(GroupHistory::mayWaitForAnOperator);
  }

  private void drain(Node node, Aim aim) {
    String path = "/v1/admin/nodes/" + node + "/drain";
    keepAsking("drain " + node, "POST", path);
    if (stage.mix.faults().contains(Fault.REMOVE) && stage.dice.percent(25)) {
      stage.sleep(stage.drawLength());
      if (!stage.isOver() && stage.model.mayRemove(node)) {
        remove(node);
      }
    }
    if (!stage.cluster.isRemoved(node) && stage.dice.percent(90)) {
      stage.last(aim.length());
      keepAsking("cancel the drain of " + node, "DELETE", path);
    }
  }

  private boolean isWorthDraining(Node node) {
    return !stage.cluster.isRemoved(node)
        && !node.isEdge()
        && !stage.observer.map().isDraining(node)
        && (stage.dice.percent(20)
            || stage.observer.groups().stream().anyMatch(group -> group.isHeldBy(node)));
  }

  private boolean isRemovable(Node node) {
    return !stage.cluster.isRemoved(node)
        && !node.isEdge()
        && (!node.isRunning() || stage.observer.map().isDraining(node));
  }

  private void remove(Node node) {
    stage.model.removalAsked(node);
    Response response = ask("remove " + node, "DELETE", "/v1/admin/nodes/" + node);
    if (!response.isOk() && !response.isUndecided()) {
      stage.model.removalRefused(node);
      stage.trace.count(RarePath.REMOVAL_REFUSED);
    }
  }

  void keepAsking(String what, String method, String path) {
    for (int tries = 1; ask(what, method, path).isUndecided() && tries < MOST_TRIES; tries++) {
      stage.sleep(Duration.ofSeconds(1));
    }
  }

  private Response ask(String what, String method, String path) {
    List<Node> running = stage.cluster.nodes(Node::isRunning);
    if (running.isEmpty()) {
      return Response.NONE;
    }
    Node contact = stage.dice.anyOf(running);
    stage.trace.fault("%s is asked to %s", contact, what);
    Response response = stage.cluster.adminOf(contact).request(method, path);
    if (!response.isOk()) {
      stage.trace.event("%s did not %s: %s", contact, what, response);
    }
    return response;
  }
}
