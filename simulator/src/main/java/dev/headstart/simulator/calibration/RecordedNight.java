package dev.headstart.simulator.calibration;

import java.util.List;

/**
 * What happened during one night.
 *
 * @param peakRate the highest messages per second over all matches
 */
record RecordedNight(List<RecordedBurst> bursts, List<RecordedWarning> warnings, double peakRate) {}
