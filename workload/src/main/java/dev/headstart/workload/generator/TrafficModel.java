package dev.headstart.workload.generator;

import java.util.List;

/** The rates and words from which {@link TraceGenerator} draws the lines of a plan. */
record TrafficModel(
    int durationS,
    List<Double> baselineRates,
    double maxRate,
    List<Episode> episodes,
    Vocabulary vocabulary) {}
