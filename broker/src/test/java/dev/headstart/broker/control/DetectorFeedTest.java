package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.autoscaler.signal.MatchDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.broker.ingress.OfferedBatch;
import dev.headstart.core.message.MessageBlockWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class DetectorFeedTest {
  private record Batch(
      int getMessageCount,
      Map<String, Integer> getMessageCountsByMatch,
      List<byte[]> getMessageBlocks)
      implements OfferedBatch {}

  @Property(seed = "13", tries = 100)
  void digestCountsEveryOfferedMessage(
      @ForAll @Size(min = 1, max = 90) List<@IntRange(min = 1, max = 200) Integer> counts) {
    Map<String, Integer> countsByMatch = new HashMap<>();
    List<MessageBlockWriter> writers = List.of(new MessageBlockWriter(), new MessageBlockWriter());
    for (int count : counts) {
      String match = "m" + countsByMatch.size();
      countsByMatch.put(match, count);
      IntStream.range(0, count)
          .forEach(
              index ->
                  writers
                      .get(index % 2)
                      .append(match, null, null, "goal " + index, MessageBlockWriter.NO_TIME));
    }
    int totalCount = counts.stream().mapToInt(Integer::intValue).sum();
    TrafficSampler sampler = new TrafficSampler("0");

    new DetectorFeed(sampler)
        .sampleBatch(
            new Batch(
                totalCount,
                countsByMatch,
                writers.stream().map(MessageBlockWriter::toByteArray).toList()));

    List<MatchDigest> digests = sampler.drain(250).matches();
    assertThat(digests.stream().mapToDouble(MatchDigest::messageCount).sum())
        .isCloseTo(totalCount, within(1e-6));
    assertThat(digests)
        .filteredOn(digest -> countsByMatch.containsKey(digest.match()))
        .isNotEmpty()
        .allSatisfy(
            digest ->
                assertThat(digest.messageCount())
                    .isCloseTo(countsByMatch.get(digest.match()), within(1e-6)));
  }
}
