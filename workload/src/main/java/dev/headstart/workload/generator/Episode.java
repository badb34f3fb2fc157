package dev.headstart.workload.generator;

/**
 * A temporary change in one match's traffic. Warnings, decoys and bursts are all episodes.
 *
 * @param baselineShare the share of the match's baseline messages that switch to {@code topic}
 * @param addedRate messages per second added to the baseline, at the envelope's peak
 * @param playerShare the share of the episode's messages that have the key of {@code playerIndex}
 */
record Episode(
    int matchIndex,
    Topic topic,
    Envelope envelope,
    double baselineShare,
    double addedRate,
    int playerIndex,
    double playerShare) {}
