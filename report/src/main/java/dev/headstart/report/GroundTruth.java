package dev.headstart.report;

import java.util.List;

/** The bursts and decoys that the generator injected into a trace. Only reports read it. */
public record GroundTruth(
    int headstartTruthVersion,
    String scenario,
    long seed,
    String vocabulary,
    List<Burst> bursts,
    List<Decoy> decoys) {
  public static final int VERSION = 2;

  /**
   * One injected burst.
   *
   * @param warning {@code text}, {@code event}, {@code text_and_event} or {@code none}
   * @param warningMs the start of the warning; equal to {@code onsetMs} if there is none
   * @param peakRate messages per second over all matches at the peak
   * @param hotKeyShare the share of the burst's messages that name one player
   */
  public record Burst(
      String match,
      String warning,
      long warningMs,
      long onsetMs,
      long peakMs,
      double peakRate,
      double hotKeyShare) {
    public boolean hasWarning() {
      return !warning.equals("none");
    }
  }

  /** One injected signal that no burst follows. */
  public record Decoy(String match, String kind, long timeMs) {}
}
