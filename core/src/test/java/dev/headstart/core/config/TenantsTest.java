package dev.headstart.core.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.InvalidInputException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenantsTest {
  private static HeadstartConfig parseSection(String section) {
    return ConfigLoader.parseYaml("tenants: " + section, HeadstartConfig.DEFAULTS);
  }

  @Test
  void readsAndWritesTheSection() {
    HeadstartConfig config =
        parseSection(
            "{sky: {match_prefix: sky-, ceiling: 1000k/s}, bbc: {match_prefix: '7'},"
                + " default: {ceiling: 5/s}}");

    assertThat(Tenants.of(config.tenants()).listTenants())
        .containsExactly(
            new Tenant(0, "default", "", 5),
            new Tenant(1, "bbc", "7", Double.POSITIVE_INFINITY),
            new Tenant(2, "sky", "sky-", 1e6));
    assertThat(ConfigLoader.parseYaml(ConfigWriter.toYaml(config), HeadstartConfig.DEFAULTS))
        .isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{a: {match_prefix: sky}, b: {match_prefix: sky-}} | tenants.b.match_prefix must not start",
        "{a: {match_prefix: x}, b: {match_prefix: x}} | the prefix of the tenant a",
        "{a: {match_prefix: \u00e9}, b: {match_prefix: e\u0301}} | the prefix of the tenant a",
        "{a: {ceiling: 5/s}} | tenants.a.match_prefix is required",
        "{a: {match_prefix: x, ceiling: 0/s}} | tenants.a.ceiling",
        "{default: {match_prefix: x}} | must be absent",
        "{a/b: {match_prefix: x}} | invalid name"
      })
  void refusesAnInvalidSection(String section, String expectedMessage) {
    assertThatThrownBy(() -> parseSection(section))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("line 1", expectedMessage);
  }

  @Test
  void bothLookupsAgreeWithALinearSearch() {
    // U+FF5E sorts after U+1F600 in UTF-16, and before it in UTF-8.
    List<String> alphabet = List.of("a", "b", "\u00e9", "\uff5e", "\ud83d\ude00");
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      Map<String, TenantConfig> section = new HashMap<>();
      for (int index = 0; index < 20; index++) {
        String prefix = createName(alphabet, random, 1 + random.nextInt(3));
        if (section.values().stream()
            .map(TenantConfig::matchPrefix)
            .noneMatch(other -> other.startsWith(prefix) || prefix.startsWith(other))) {
          section.put("t" + index, new TenantConfig(prefix, Optional.empty()));
        }
      }
      Tenants tenants = Tenants.of(section);
      for (int index = 0; index < 50; index++) {
        String match = createName(alphabet, random, random.nextInt(5));
        Tenant expected =
            tenants.listTenants().stream()
                .filter(tenant -> !tenant.isDefault() && match.startsWith(tenant.matchPrefix()))
                .findAny()
                .orElse(tenants.getDefaultTenant());
        byte[] padded = ("a" + match + "aaa").getBytes(UTF_8);

        assertThat(tenants.getOwner(match)).isEqualTo(expected);
        assertThat(tenants.getOwner(padded, 1, padded.length - 4)).isEqualTo(expected);
      }
    }
  }

  private static String createName(List<String> alphabet, Random random, int length) {
    return String.join(
        "", random.ints(length, 0, alphabet.size()).mapToObj(alphabet::get).toList());
  }
}
