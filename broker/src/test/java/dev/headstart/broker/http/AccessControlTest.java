package dev.headstart.broker.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.config.Tenants;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest {
  @TempDir Path directory;
  private boolean hasCurrentTenants = true;
  private volatile TenantSettings tenants =
      TenantSettings.ofConfigured(ConfigLoader.parseTenants("sky: {match_prefix: sky-}"));

  @ParameterizedTest
  @CsvSource({
    "PUBLIC, , 200",
    "PRODUCE, , 401",
    "PRODUCE, 'Bearer ', 401",
    "PRODUCE, Bearer produce-012345678, 401",
    "PRODUCE, Basic produce-0123456789, 401",
    "PRODUCE, bearer produce-0123456789, 200",
    "PRODUCE, Bearer consume-0123456789, 403",
    "PRODUCE, Bearer admin-0123456789, 200",
    "CONSUME, Bearer produce-0123456789, 403",
    "CONSUME, Bearer consume-0123456789, 200",
    "SERIES, Bearer consume-0123456789, 200",
    "SERIES, Bearer series-a-0123456789, 200",
    "SERIES, Bearer series-b-0123456789, 403",
    "SERIES, Bearer metrics-0123456789, 403",
    "CONSUME, Bearer series-a-0123456789, 403",
    "CONSUME, Bearer metrics-0123456789, 403",
    "METRICS, Bearer metrics-0123456789, 200",
    "METRICS, Bearer consume-0123456789, 200",
    "METRICS, Bearer series-a-0123456789, 403",
    "ADMIN, Bearer produce-0123456789, 403",
    "ADMIN, Bearer consume-0123456789, 403",
    "ADMIN, Bearer admin-0123456789, 200"
  })
  void separatesRoles(AccessRole role, String authorization, int expectedStatus)
      throws IOException {
    AccessControl control = createControl();
    int status = 200;
    try {
      checkAccess(control, role, "München", authorization, null);
    } catch (ApiException e) {
      status = e.getResponse().getStatus();
    }
    assertThat(status).isEqualTo(expectedStatus);
  }

  @Test
  void acceptsOnlyReadingTokensInTheUrl() throws IOException {
    AccessControl control = createControl();
    assertThat(
            checkAccess(control, AccessRole.SERIES, "m1", null, "series-a-0123456789")
                .getAsBoolean())
        .isTrue();
    assertThatThrownBy(
            () -> checkAccess(control, AccessRole.SERIES, "m1", null, "admin-0123456789"))
        .hasMessageContaining("URLs end up in logs");
  }

  @Test
  void ignoresAnInvalidEditUnlessItRemovesTheToken() throws Exception {
    AccessControl control = createControl();
    BooleanSupplier isEmptiedPermitted =
        checkAccess(control, AccessRole.SERIES, "m1", null, "series-a-0123456789");
    BooleanSupplier isEditedPermitted =
        checkAccess(control, AccessRole.SERIES, "m2", null, "series-b-0123456789");
    Files.writeString(
        directory.resolve("series-b.token"), "series-b-0123456789\nm2\nmálaga\n", ISO_8859_1);
    Files.writeString(directory.resolve("series-a.token"), "");

    TestServer.waitUntil(() -> !isEmptiedPermitted.getAsBoolean());
    assertThat(isEditedPermitted.getAsBoolean()).isTrue();
  }

  @Test
  void revokesATokenWhoseLastMatchIsRemoved() throws Exception {
    BooleanSupplier isPermitted =
        checkAccess(createControl(), AccessRole.SERIES, "m1", null, "series-a-0123456789");
    assertThat(isPermitted.getAsBoolean()).isTrue();
    Files.writeString(directory.resolve("series-a.token"), "series-a-0123456789\n");

    TestServer.waitUntil(() -> !isPermitted.getAsBoolean());
  }

  @Test
  void revokesATokenAlthoughAnotherFileIsInvalid() throws Exception {
    BooleanSupplier isPermitted =
        checkAccess(createControl(), AccessRole.SERIES, "m1", null, "series-a-0123456789");
    Files.writeString(directory.resolve("series-c.token"), "series-c-0123456789");
    Files.delete(directory.resolve("series-a.token"));
    TestServer.waitUntil(() -> !isPermitted.getAsBoolean());
    assertThatThrownBy(this::createControl)
        .hasMessageContaining("series-c.token must list a match");
  }

  @Test
  void revokesATokenAlthoughAnotherFileIsUnreadable() throws Exception {
    AccessControl control = createControl();
    BooleanSupplier isRevokedPermitted =
        checkAccess(control, AccessRole.SERIES, "m1", null, "series-a-0123456789");
    BooleanSupplier isUnreadablePermitted =
        checkAccess(control, AccessRole.SERIES, "m2", null, "series-b-0123456789");
    // A link to itself fails every read, also for root.
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("series-b.token"));
    Files.move(link, directory.resolve("series-b.token"), StandardCopyOption.ATOMIC_MOVE);
    Files.delete(directory.resolve("series-a.token"));

    TestServer.waitUntil(() -> !isRevokedPermitted.getAsBoolean());
    assertThat(isUnreadablePermitted.getAsBoolean()).isTrue();
  }

  @Test
  void revokesATokenThatWasAddedAndDeletedTogetherWithAnInvalidFile() throws Exception {
    AccessControl control = createControl();
    Path invalid = Files.writeString(directory.resolve("sereis-x.token"), "series-x-0123456789\n*");
    Path valid = Files.writeString(directory.resolve("series-y.token"), "series-y-0123456789\n*");
    BooleanSupplier isPermitted =
        () ->
            catchThrowable(
                    () ->
                        checkAccess(control, AccessRole.SERIES, "m1", null, "series-y-0123456789"))
                == null;
    TestServer.waitUntil(isPermitted);

    Files.delete(valid);
    Files.delete(invalid);
    TestServer.waitUntil(() -> !isPermitted.getAsBoolean());
  }

  @Test
  void refusesATenantOnARouteThatDoesNotAcceptTenants() throws IOException {
    Files.writeString(directory.resolve("admin-sky.token"), "admin-sky-0123456789\ntenant=sky\n");
    HttpRouter router = new HttpRouter();
    router.addSyncRoute("GET", "/new", AccessRole.CONSUME, request -> ApiResponse.ofJson(true));
    AccessControl control = createControl();

    assertThatThrownBy(
            () ->
                control.checkAccess(
                    router.getRoutes().get(0), null, "Bearer admin-sky-0123456789", null))
        .hasMessageContaining("takes no tenant's token");
  }

  @Test
  void endsTheAccessOfATenantWhosePrefixChangesOrThatIsRemoved() throws IOException {
    Files.writeString(directory.resolve("series-sky.token"), "series-sky-0123456789\ntenant=sky\n");
    AccessControl control = createControl();
    BooleanSupplier isPermitted =
        checkAccess(control, AccessRole.SERIES, "sky-1", null, "series-sky-0123456789");

    tenants =
        tenants.replaceSection(
            ConfigLoader.parseTenants("sky: {match_prefix: sky-, ceiling: 9/s}"), true, 1);
    assertThat(isPermitted.getAsBoolean()).isTrue();
    tenants =
        tenants.replaceSection(ConfigLoader.parseTenants("sky: {match_prefix: sky-uk-}"), true, 2);
    assertThat(isPermitted.getAsBoolean()).isFalse();
    tenants = tenants.replaceSection(Tenants.NONE, true, 3);
    assertThatThrownBy(
            () -> checkAccess(control, AccessRole.SERIES, "sky-1", null, "series-sky-0123456789"))
        .hasMessageContaining("is not in the cluster's tenants section");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"tenant=sky", "tenant: sky", "Tenant = sky", "tenant=", "tenant=sky\ntenant=bbc"})
  void anyAttemptToConfineATokenEndsItsFullAccess(String line) throws Exception {
    BooleanSupplier isPermitted =
        checkAccess(createControl(), AccessRole.CONSUME, "m1", null, "consume-0123456789");

    Files.writeString(directory.resolve("consume.token"), "consume-0123456789\n" + line);

    TestServer.waitUntil(() -> !isPermitted.getAsBoolean());
  }

  @Test
  void aTokenInTwoFilesIsConfinedByEither() throws IOException {
    Files.writeString(directory.resolve("consume-sky.token"), "consume-0123456789\ntenant=sky");

    assertThat(
            createControl()
                .checkAccess(createRoute(AccessRole.CONSUME), null, null, "consume-0123456789")
                .getTenantName())
        .isEqualTo("sky");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sky", "absent"})
  void answersOnlyATenantWith503WhileTheTenantsMayBeOutdated(String tenant) throws IOException {
    Files.writeString(directory.resolve("produce-t.token"), "tenant-0123456789\ntenant=" + tenant);
    AccessControl control = createControl();
    hasCurrentTenants = false;

    assertThatThrownBy(
            () -> checkAccess(control, AccessRole.PRODUCE, "m1", "Bearer tenant-0123456789", null))
        .isInstanceOfSatisfying(
            ApiException.class,
            error -> assertThat(error.getResponse().getStatus()).isEqualTo(503));
    assertThat(
            checkAccess(control, AccessRole.PRODUCE, "m1", "Bearer produce-0123456789", null)
                .getAsBoolean())
        .isTrue();
  }

  private static BooleanSupplier checkAccess(
      AccessControl control,
      AccessRole role,
      String match,
      @Nullable String authorization,
      @Nullable String urlToken) {
    return control.checkAccess(createRoute(role), match, authorization, urlToken).isPermitted();
  }

  private static Route createRoute(AccessRole role) {
    return new Route("GET", "/", List.of(), role, true, request -> new CompletableFuture<>());
  }

  private AccessControl createControl() throws IOException {
    for (String name : List.of("produce", "consume", "admin", "metrics")) {
      Files.writeString(directory.resolve(name + ".token"), name + "-0123456789\r\n");
    }
    Files.writeString(
        directory.resolve("series-a.token"),
        "\uFEFFseries-a-0123456789\r\n\r\nm1 \r\nMu\u0308nchen\r\n");
    Files.writeString(directory.resolve("series-b.token"), "series-b-0123456789\nm2");
    return new AccessControl(
        new SecurityConfig(Optional.of(directory), false), () -> tenants, () -> hasCurrentTenants);
  }
}
