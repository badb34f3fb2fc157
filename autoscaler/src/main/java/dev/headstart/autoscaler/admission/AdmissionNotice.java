package dev.headstart.autoscaler.admission;

import java.util.Map;

/**
 * One gate's message counts since its start. They are cumulative, so a notice that is lost,
 * repeated or overtaken does no harm.
 *
 * @param startMs the gate's start on its own clock, which tells the runs of a broker apart
 * @param timeMs the time of the counts, on the same clock
 * @param admittedCount messages that have entered the window
 * @param finishedCount those of them whose save has ended
 * @param claimedCount messages that wait for the other gates to learn of them
 * @param waitMs how long the oldest batch that waits for the drain rate has waited, or 0
 * @param ceilingCount messages of ordinary batches that were charged to the cluster's ceiling
 * @param largeBatchCount the same for large batches
 * @param quotaCounts messages that were charged to each tenant's ceiling; may omit unchanged counts
 */
public record AdmissionNotice(
    String brokerId,
    long startMs,
    long timeMs,
    long admittedCount,
    long finishedCount,
    long claimedCount,
    long waitMs,
    long ceilingCount,
    long largeBatchCount,
    Map<String, Long> quotaCounts) {}
