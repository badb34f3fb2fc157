package dev.headstart.core.control;

/**
 * A term that has risen among a match's sampled texts.
 *
 * @param term a word, a score or an emoji, in lower case. It is users' text.
 * @param share the fraction of the recent texts that contain it
 * @param baselineShare the same fraction before the rise
 */
public record RisingTerm(String term, double share, double baselineShare) {}
