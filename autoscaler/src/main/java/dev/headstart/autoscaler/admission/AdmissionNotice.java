package dev.headstart.autoscaler.admission;

/** Tells the other gates, between reports, that one gate has admitted more messages. */
public record AdmissionNotice(String brokerId, double admittedCount) {}
