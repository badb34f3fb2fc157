package dev.headstart.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndpointSetTest {
  private static final List<URI> URLS =
      Stream.of("a", "b", "c").map(host -> URI.create("http://" + host + ".invalid")).toList();
  private static final long SECOND_NS = 1_000_000_000;

  private final EndpointSet endpoints = new EndpointSet(URLS);
  private final long nowNs = System.nanoTime();

  @Test
  void spreadsOverTheBrokersThatAreNotSuspected() {
    assertThat(selectUrls()).isEqualTo(URLS);
    getEndpoint(0).recordFailure(nowNs);
    assertThat(selectUrls()).containsOnly(URLS.get(1), URLS.get(2));
    assertThat(endpoints.selectEndpoint(new Affinity(1, URLS)).getUrl()).isEqualTo(URLS.get(1));
    getEndpoint(0).recordWrite(nowNs);
    assertThat(selectUrls()).isEqualTo(URLS);
  }

  @Test
  void staysInItsZoneWhileABrokerThereIsHealthy() {
    endpoints.setMembers(URLS, Set.of(URLS.get(2)));
    assertThat(selectUrls()).containsOnly(URLS.get(2));
    assertThat(endpoints.selectEndpointInAnyZone(new Affinity(0, List.of())).getUrl())
        .isEqualTo(URLS.get(0));

    getEndpoint(2).setLagging(true);
    assertThat(selectUrls()).containsOnly(URLS.get(0), URLS.get(1));
    getEndpoint(2).setLagging(false);
    assertThat(selectUrls()).containsOnly(URLS.get(2));
  }

  @Test
  void selectsTheOldestFailureWhenAllAreSuspected() {
    getEndpoint(1).recordFailure(nowNs - 2);
    getEndpoint(2).recordFailure(nowNs - 1);
    getEndpoint(0).recordFailure(nowNs);
    assertThat(selectUrls()).containsOnly(URLS.get(1));
  }

  @Test
  void probesLaterEachTimeThatAPassedProbeWasMisleading() {
    Endpoint endpoint = getEndpoint(0);
    assertThat(endpoint.claimProbe(nowNs)).isFalse();
    endpoint.recordFailure(nowNs);
    assertThat(endpoint.claimProbe(nowNs + SECOND_NS / 20)).isTrue();
    assertThat(endpoint.claimProbe(nowNs + SECOND_NS)).as("while a probe runs").isFalse();
    endpoint.completeProbe(true);
    endpoint.recordFailure(nowNs);
    assertThat(endpoint.claimProbe(nowNs + SECOND_NS / 20)).isFalse();
    assertThat(endpoint.claimProbe(nowNs + SECOND_NS / 10)).isTrue();
  }

  private Endpoint getEndpoint(int index) {
    return endpoints.listEndpoints().get(index);
  }

  private List<URI> selectUrls() {
    return IntStream.range(0, 3)
        .mapToObj(index -> endpoints.selectEndpoint(new Affinity(index, List.of())).getUrl())
        .toList();
  }
}
