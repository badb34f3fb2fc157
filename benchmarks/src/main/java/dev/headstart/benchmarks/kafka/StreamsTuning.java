package dev.headstart.benchmarks.kafka;

/**
 * The Kafka Streams settings that trade throughput for latency, so each case has its own.
 *
 * @param c1Only whether workers run without the optimizing compiler, which needs much of the
 *     machine while a whole fleet warms up
 */
record StreamsTuning(int commitIntervalMs, boolean c1Only) {}
