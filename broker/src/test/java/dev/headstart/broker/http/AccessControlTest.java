package dev.headstart.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessControlTest {
  @TempDir Path directory;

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
    "ADMIN, Bearer produce-0123456789, 403",
    "ADMIN, Bearer consume-0123456789, 403",
    "ADMIN, Bearer admin-0123456789, 200"
  })
  void separatesRoles(AccessRole role, String authorization, int expectedStatus)
      throws IOException {
    for (String name : List.of("produce", "consume", "admin")) {
      Files.writeString(directory.resolve(name + ".token"), name + "-0123456789\r\n");
    }
    AccessControl control = new AccessControl(new SecurityConfig(Optional.of(directory), false));
    int status = 200;
    try {
      control.checkAccess(role, authorization);
    } catch (ApiException e) {
      status = e.getResponse().getStatus();
    }
    assertThat(status).isEqualTo(expectedStatus);
  }
}
