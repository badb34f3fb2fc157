package dev.headstart.core.control;

/**
 * The workers that are in, entering and leaving one warm tier.
 *
 * @param price billed cores of a suspended worker
 */
public record TierStatus(String name, double price, int warm, int suspending, int resuming) {}
