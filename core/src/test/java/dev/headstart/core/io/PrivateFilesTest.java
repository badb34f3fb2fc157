package dev.headstart.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @TempDir Path root;

  @Test
  void newDataDirectoryIsPrivate() throws IOException {
    DirectoryLock.acquire(root.resolve("data")).close();
    assertThat(readMode("data")).isEqualTo("rwx------");
  }

  @Test
  void dataOfAnEarlierReleaseBecomesPrivate() throws IOException {
    createPublicFile("data/replicas/shard-0/state/0.messages");
    createPublicFile("data/broker-0.log");
    DirectoryLock.acquire(root.resolve("data")).close();
    assertThat(readMode("data")).isEqualTo("rwx------");
    assertThat(readMode("data/replicas/shard-0/state/0.messages")).isEqualTo("rw-------");
    assertThat(readMode("data/broker-0.log")).isEqualTo("rw-------");
  }

  @Test
  void sharedDirectoryKeepsItsModeAndItsOtherFiles() throws IOException {
    createPublicFile("shared/replicas/topology");
    createPublicFile("shared/notes.txt");
    Files.createSymbolicLink(
        root.resolve("shared/replicas/link"), root.resolve("shared/notes.txt"));
    DirectoryLock.acquire(root.resolve("shared")).close();
    assertThat(readMode("shared")).isEqualTo("rwxr-xr-x");
    assertThat(readMode("shared/notes.txt")).isEqualTo("rw-r--r--");
    assertThat(readMode("shared/replicas")).isEqualTo("rwx------");
  }

  @Test
  void preparedFileIsPrivateWhetherOrNotItExisted() throws IOException {
    createPublicFile("old");
    PrivateFiles.prepareFile(root.resolve("old"));
    PrivateFiles.prepareFile(root.resolve("new"));
    assertThat(readMode("old")).isEqualTo("rw-------");
    assertThat(readMode("new")).isEqualTo("rw-------");
    assertThat(root.resolve("old")).hasContent("text");
  }

  private void createPublicFile(String name) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, "text");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    for (Path parent = file.getParent(); !parent.equals(root); parent = parent.getParent()) {
      Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
  }

  private String readMode(String name) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(name)));
  }
}
