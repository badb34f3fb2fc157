package dev.headstart.broker.ingress;

/** Shows the offered traffic to the detectors. */
public interface BatchSampler {
  /** Feeds the detectors. Called before admission, for first attempts only. */
  void sampleBatch(OfferedBatch batch);

  /** Feeds the detectors with offered messages whose texts were not read. */
  void sampleCount(String match, double messageCount);
}
