package dev.headstart.core.control;

import java.util.List;

/** The body of {@code GET /v1/decisions}: the most recent decisions, oldest first. */
public record DecisionList(List<ScalingDecision> decisions) {}
