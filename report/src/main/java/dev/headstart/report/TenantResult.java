package dev.headstart.report;

/**
 * One tenant's part of a report.
 *
 * @param held whether the contract held for each of its matches
 * @param accepted the messages that were saved, also by a retry
 * @param refused the messages that got 429, each once
 * @param coreSeconds its part of the cost; see {@link TenantLedger}
 */
public record TenantResult(
    String tenant,
    boolean held,
    boolean unknown,
    long accepted,
    long refused,
    double coreSeconds) {}
