package dev.headstart.core.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The format of worker ids: {@code wTERM-INDEX-NUMBER-SUFFIX}, with the log position of the launch.
 * The suffix has four base-36 digits of the cluster id's hash, and three of the time, because a
 * restored cluster repeats log positions. Up to release 0.3 it was shorter, and named no cluster.
 */
public final class WorkerIds {
  private static final int RADIX = 36;
  private static final int CLUSTER_DIGIT_COUNT = 4;
  private static final int TIME_DIGIT_COUNT = 3;
  private static final Pattern POSITION = Pattern.compile("w(\\d{1,18})-(\\d{1,18})-");
  private static final Pattern CLUSTER_HASH =
      Pattern.compile("w\\d+-\\d+-\\d+-([a-z0-9]{4})[a-z0-9]{3}");

  private WorkerIds() {}

  public static String formatId(LogPosition launchPosition, int number, String suffix) {
    return "w" + launchPosition.term() + "-" + launchPosition.index() + "-" + number + suffix;
  }

  public static String formatSuffix(String clusterId, long wallClockMs) {
    return "-" + hashClusterId(clusterId) + formatLastDigits(wallClockMs, TIME_DIGIT_COUNT);
  }

  /** Returns true if {@code workerId} names a cluster, and it is not {@code clusterId}. */
  public static boolean namesOtherCluster(String workerId, @Nullable String clusterId) {
    Matcher matcher = CLUSTER_HASH.matcher(workerId);
    return matcher.matches()
        && (clusterId == null || !matcher.group(1).equals(hashClusterId(clusterId)));
  }

  public static Optional<LogPosition> parseLaunchPosition(String workerId) {
    Matcher matcher = POSITION.matcher(workerId);
    return matcher.lookingAt()
        ? Optional.of(
            new LogPosition(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  private static String hashClusterId(String clusterId) {
    return formatLastDigits(
        UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)).getLeastSignificantBits(),
        CLUSTER_DIGIT_COUNT);
  }

  private static String formatLastDigits(long value, int digitCount) {
    String digits = "0".repeat(digitCount) + Long.toUnsignedString(value, RADIX);
    return digits.substring(digits.length() - digitCount);
  }
}
