package io.tenure.raft;

import io.tenure.flow.ByteBudget;
import io.tenure.kv.Rocks;
import io.tenure.loop.Loop;
import io.tenure.loop.LoopPool;
import io.tenure.raft.log.NodeLog;
import io.tenure.raft.snapshot.CheckpointSender;
import io.tenure.wire.Address;
import io.tenure.wire.Outbox;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * What all of a node's replicas share.
 *
 * @param outbox sends from the node's Raft address
 * @param raftLoop runs the Raft of all groups. No machine's code runs there, and nothing waits.
 * @param background for work that may take minutes: making, checking and fetching checkpoints, and
 *     slow syncs
 * @param stopping the process is about to end, so none of them should lead
 */
public record NodeResources(
    String node,
    Replicas.Settings settings,
    Function<Address, Outbox> outboxes,
    Outbox outbox,
    Rocks rocks,
    Loop raftLoop,
    LoopPool machineLoops,
    ExecutorService background,
    NodeLog log,
    CheckpointSender checkpointSender,
    MapConfirmer mapConfirmer,
    Migration migration,
    ByteBudget inboxBudget,
    LogMemory memory,
    EntryCompany company,
    WriteCheck writeCheck,
    Probation probation,
    AtomicBoolean stopping) {}
