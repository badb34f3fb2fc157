package dev.headstart.autoscaler.admission;

/**
 * What one broker measures of the path from admission to a committed score.
 *
 * @param backlogCount unscored messages of the shards that this broker leads
 * @param backlogAgeMs the time since {@code backlogCount} was read
 * @param longestSaveMs the longest time from admission to acknowledgement in the interval, with
 *     unfinished saves
 * @param scoringP99Ms the highest recent 99th percentile of those shards, from a message's commit
 *     to its score's; 0 without traffic
 */
public record PipelineReading(
    double backlogCount, long backlogAgeMs, long longestSaveMs, long scoringP99Ms) {
  public static PipelineReading ofBacklog(double backlogCount) {
    return new PipelineReading(backlogCount, 0, 0, 0);
  }
}
