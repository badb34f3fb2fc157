package dev.headstart.replication.snapshot;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.StateSnapshot;

/** A state machine's state after the entry at {@code position}, which is not durable yet. */
public record CapturedState(EntryPosition position, GroupMembers members, StateSnapshot state) {}
