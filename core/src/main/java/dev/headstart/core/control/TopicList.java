package dev.headstart.core.control;

import java.util.List;

/** The body of {@code GET /v1/matches/{match}/topics}, the strongest rise first. */
public record TopicList(List<RisingTerm> topics) {}
