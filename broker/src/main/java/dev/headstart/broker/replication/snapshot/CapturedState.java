package dev.headstart.broker.replication.snapshot;

import dev.headstart.broker.replication.EntryPosition;
import dev.headstart.broker.replication.GroupMembers;
import dev.headstart.broker.replication.StateSnapshot;

/** A state machine's state after the entry at {@code position}, which is not durable yet. */
public record CapturedState(EntryPosition position, GroupMembers members, StateSnapshot state) {}
