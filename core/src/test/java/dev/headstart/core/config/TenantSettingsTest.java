package dev.headstart.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class TenantSettingsTest {
  private static final Tenants FIRST =
      ConfigLoader.parseTenants(
          "tenants: {sky: {match_prefix: s, ceiling: 5/s}, bbc: {match_prefix: b}}");
  private static final TenantSettings CHANGED =
      TenantSettings.ofConfigured(FIRST)
          .replaceSection(
              ConfigLoader.parseTenants("sky: {match_prefix: sky-}\nitv: {match_prefix: i}"),
              true,
              7500);

  @Test
  void recordsWhoOwnedEachPrefixWhen() {
    assertThat(CHANGED.ownerships())
        .containsExactly(
            new TenantSettings.Ownership("bbc", "b", 0, 7L),
            new TenantSettings.Ownership("sky", "s", 0, 7L),
            new TenantSettings.Ownership("itv", "i", 7, null),
            new TenantSettings.Ownership("sky", "sky-", 7, null));
  }

  @Test
  void aRemovedPrefixIsInNoScope() {
    List<String> matches = List.of("sky-1", "sport", "sz", "bbc-1", "itv-1", "final", "");

    assertThat(CHANGED.findScope("bbc")).isEmpty();
    assertThat(matches)
        .filteredOn(CHANGED.findScope("sky").orElseThrow()::includesMatch)
        .containsExactly("sky-1");
    assertThat(matches)
        .filteredOn(CHANGED.findScope("default").orElseThrow()::includesMatch)
        .containsExactly("final", "");
  }

  @Test
  void aScopeComparesComposedNames() {
    assertThat(TenantScope.ofPrefix("a", "e").includesMatch("e\u0301-1")).isFalse();
    assertThat(TenantScope.ofPrefix("a", "\u00e9").includesMatch("e\u0301-1")).isTrue();
  }

  @Test
  void survivesJson() {
    TenantSettings settings = CHANGED.replaceSection(FIRST, false, 9000);

    assertThat(Json.decode(Json.encode(settings), TenantSettings.class)).isEqualTo(settings);
  }

  @Test
  void onlyAnExplicitlyEmptySectionRemovesAllTenants() {
    assertThat(ConfigLoader.parseTenants("tenants: {}")).isEqualTo(Tenants.NONE);
    for (String text :
        List.of("", "tenants:", "admission: {deadline: 2s}", "admission: {ceiling: 5/s}")) {
      assertThatThrownBy(() -> ConfigLoader.parseTenants(text))
          .isInstanceOf(InvalidInputException.class);
    }
  }
}
