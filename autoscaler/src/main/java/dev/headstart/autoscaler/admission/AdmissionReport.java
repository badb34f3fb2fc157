package dev.headstart.autoscaler.admission;

import java.util.Map;

/**
 * What one broker's gate tells every other gate, and the controller, about one interval.
 *
 * @param offeredCounts messages per match that requested admission
 * @param backlogCount unscored messages of the shards that this broker leads
 */
public record AdmissionReport(
    String brokerId,
    long durationMs,
    Map<String, Double> offeredCounts,
    double admittedCount,
    double ceilingRefusedCount,
    double capacityRefusedCount,
    double backlogCount) {}
